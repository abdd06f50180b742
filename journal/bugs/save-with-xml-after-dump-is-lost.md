# save-with-xml-after-dump-is-lost

**Found** by a model, as a tester, with [the same after a backup](save-with-xml-after-backup-is-lost.md). A core dump or a very short pause comes between `virsh dumpxml --migratable` and `virsh save --xml`. The save can never be restored.

**Cause.** Either may have copied the memory, so the VM gets a new stamp. The save's file has the old one, from the XML.

**Open.** The script of this name shows it. That file looks just like the earlier copy, and the hook is told neither its path nor its XML. Only the operator could tell them apart.
Offering `confirm-save` needs a record of the run's earlier stamps that other hosts can read, which was not built.
