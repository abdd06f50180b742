# two-hosts-vouch-for-same-copy

**Found** by a model, as tester newdata. Two hosts get the same copy of the array while the third is paused. One of them stays on it after the third is back, and answers durable flushes from it. A power cut loses those writes.

**Cause.** From the code only. In `Asker::ask` (`crates/daemon/src/copies.rs`), one "seen" outweighs a host that is silent. `Mount::sees_visit` says "seen" also from a directory that is itself unproven. So one host vouches for the other, `Trials::settle` makes that final, and no trial follows when the third host is back.

**Fix.** A host's answer now says whether its own directory is known to be the array. Only such an answer is final, or outweighs silence. Hosts that all have a new directory may still agree on it, if no member is silent.
That holds only until a host joins that had no part in it. The trial is then repeated, and that host is asked first.

**Test.** The script of this name, also with `SILENT=1`. It used to race with the third host's lease, and passed on the unfixed programs whenever a guest hung. It now sets each of the two scenes for certain.

**Cost.** After all hosts have got a new mount, each holds one more trial when the next host joins, and logs nothing if the only members that could confirm it are silent.

**A wrong guess.** Letting an unproven host say nothing looked enough. But once all hosts had a new mount, none would ever be proven: each write would hold a trial, and nobody would deny a later copy.

**What is left.** While the third host was no member, the two [still logged into the copy](absent-host-lets-two-log-into-copy.md). They now do so only [if their former mount has failed](copy-passes-for-failed-mount.md).
