# first-write-through-waits-for-etcd

Found by a model, as tester plain.

**How it showed.** A write-through guest had only read when etcd went down. Its first write hung.

**Cause.** The head named a session only once there was something to write back, and naming one needs etcd.

**Fix.** A write-through disk's session is named by its attach, and again as soon as it ends. Other disks still name it late: only their write-back waits, and an idle one then needs no fence.

**Test.** The script of this name in crates/lab/tests/known_issues, and `the_first_write_through_needs_no_etcd` in crates/disk/tests/hosts.

**Cost.** That attach opens the disk before its rename. After a crash, an idle write-through disk waits for the fence too. This is not measured.
