# save-with-xml-after-backup-is-lost

**Found** by a model, as a tester. A backup job, a core dump or a short pause comes between `virsh dumpxml --migratable` and `virsh save --xml`. The save succeeds, and can never be restored.
libvirt.md asks only for XML from after the last snapshot or change of disks (P172).

**Cause.** The watcher takes each `job-completed`, and each pause that has ended when it looks, for a copy of the memory, and gives a new stamp. `release` names the save by the live stamp, but the file has that of the XML. No `confirm-save` is offered.

**Fix.** The event names the job's kind, and a backup leaves the stamp alone. [A core dump or a short pause](save-with-xml-after-dump-is-lost.md) still changes it.

**Test.** The script of this name, and `a_backup_job_leaves_the_stamp_and_any_other_job_does_not`.

**Cost.** None is known.
