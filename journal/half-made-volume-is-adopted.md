# After `recover`, a half-copied volume was adopted as a whole one

Found by a tester of the operator's tools.

**How it showed.** A restore was killed while it copied, and etcd was lost. The repeated restore said that the volume exists, and advised adopting it. `disk adopt` succeeded, and the
guest read zeros for 45 MB or more of 64 MiB. `image adopt` did the same with the file of an interrupted import.

**Cause.** A new volume gets its name before it is filled, and only the claim in etcd said that it was unfinished. Having an identity and no manifest doesn't show that, since a
half-adopted or half-released volume looks the same.

**Fix.** An import or a restore puts a flushed file `unfilled` in the identity's bin before the volume gets its name, and removes it once the content is flushed. An adoption refuses
a volume with that mark unless it has `--volume-only`, and the repeated command says to remove the file. It doesn't do so itself, since somebody may have put other data into it (R26).

Giving the name last was not built: every read and write checks that the volume has its name (R19).

**Test.** `regressions/names/half-made-volume-is-adopted`.

**Cost.** Three more flushes in each import and restore.

**What is left.** The mark belongs to the identity, so a copy of the file has none. The lab's stand-in array keeps no marks.
