# save-with-xml-after-dump-is-lost

**Found** by a model, as a tester, with [the same after a backup](save-with-xml-after-backup-is-lost.md). A core dump or a very short pause comes between `virsh dumpxml --migratable` and `virsh save --xml`. The save can never be restored.

**Cause.** The watcher took either for a copy of the memory, so the VM got a new stamp. The save's file has the old one, from the XML.

**Fix.** Neither leaves a file that libvirt can restore: a core dump lacks the save's header. A dump is known by the reason of its pause and by its job's event.
A pause that is over when the watcher asks is harmless if no job has ended before the guest was resumed, and no internal snapshot has the stamp. With libvirt 11.3 each snapshot of the memory, live or not, told of its job before the resumption.

**Test.** The script of this name, and `a_core_dump_and_a_pause_that_is_over_leave_the_stamp`.

**Cost.** None is known. What the watcher can't show to be harmless still changes the stamp, such as a job that has ended while it heard no events.

**Wrong guess.** That only the operator could tell the save from the earlier copy. There is no such copy.
