# resize-spreads-stale-size

**Found** by a model, as tester newvms. After a resize and a later reset, a reader on any host is told the old size while etcd is down.

**Cause.** The first fix of resized-disk-fails-vm-after-etcd-outage gave every host a record to guess by, which nothing kept true.

**Fix.** A resize tells only the hosts where the disk is attached. They have such a record anyway.

**Test.** The script of this name.

**Cost.** None is known.
