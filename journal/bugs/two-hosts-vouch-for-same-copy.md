# two-hosts-vouch-for-same-copy

**Found** by a model, as tester newdata. Two hosts get the same copy of the array while the third is paused. One of them stays on it after the third is back, and answers durable flushes from it. A power cut loses those writes.

**Cause.** From the code only. In `Asker::ask` (`crates/daemon/src/copies.rs`), one "seen" outweighs a host that is silent. `Mount::sees_visit` says "seen" also from a directory that is itself unproven. So one host vouches for the other, `Trials::settle` makes that final, and no trial follows when the third host is back.

**Open.** The script of this name shows it.
