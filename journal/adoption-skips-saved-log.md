# An adoption passed over a disk's saved log

**How it showed.** etcd, one host and a disk's manifest are lost. `recover` leaves the disk out, and warns that "disk cad1174b9a691a1f" has its last writes in a saved file, without the disk's name. `disk adopt vm` then succeeds without
`--volume-only` and without a word, and the disk lacks those acknowledged writes. The file is kept. If the manifest is only damaged, the adoption is refused. The guide's way for such a disk is `disk restore`, which does look for that file. Found by a tester of the operator's tools.

**Promise.** P14 and R26.

**Cause.** `adopt_volume` counts manifests, and redo logs that hold writes, as claims to a volume. Here the chain is empty, and the writes are in a file `_blockpool-saved-*`.

**Fix.** A disk's saved log is a claim too (`saved_logs_beyond`), if it goes beyond the chain of a redo log that may be the volume's. So is one that names no redo log and fits the volume's name, if the volume has no redo log left.

**Cost.** One more listing of the folder. While such a file is kept, another volume of that name needs `--volume-only` too.

**Test.** `regressions/without_etcd/adoption-skips-saved-log`.
