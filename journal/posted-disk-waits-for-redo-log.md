# A disk whose log was posted stays down after etcd is back, while its redo log fails (open)

**How it shows.** While etcd is down, a host's writer process dies, and a disk [closes and posts its log](failed-write-stops-logging-without-etcd.md). By the time etcd is back, the disk's redo log fails or hangs.
The guest's writes, and even its reads of what is in memory, wait until the redo log works. Before that fix both went on as soon as etcd was back. Nothing is lost or wrong. It takes three faults.

**Found by** a tester of that fix.

**Promise.** P45: with the array down, cached reads and writes go on.

**Cause.** A closed ownership never serves again, so its host takes the disk over from itself. That takeover reads the chain, and logs the inherited writes first if the record names the file.

**A fix to try.** Answer reads from the closed log once a read of the record shows that its epoch stands, which needs no lease. Writes need a new epoch, since the file must stay true, and so a takeover that keeps the chain it knows.

**Test.** `regressions/without_etcd/posted-disk-waits-for-redo-log` is expected to fail. With `FAULT=hang` the redo log hangs.
