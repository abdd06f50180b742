# hung-writes-get-no-spare-copies

**Found** by a model, as a tester. On an owner's mount names work, but the content of files hangs or fails, as when only large packets are lost. A power cut then loses all writes since, although the peer has an idle array. This breaks P35 and P84.

**Cause.** An owner says that it lacks the array only if it can't read the head (`test_path`) or make an empty file (`test_changes`). Both work here.

**Open,** and untried. The script of this name shows it. A peer could copy any overdue write, but on an array that is only overloaded that would double the load. So it takes a trial write that another host gets through.
