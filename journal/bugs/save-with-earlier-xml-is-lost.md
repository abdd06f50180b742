# save-with-earlier-xml-is-lost

Found by a model, as tester newhook.

**How it showed.** XML was dumped, libvirt restarted, and the VM was saved with that XML. The restore was refused.

**Cause.** A watcher drew a new serial number whenever it began, in case it had missed a snapshot. An earlier fix had brought this in.

**Fix.** A watcher that loses libvirt with no copy pending notes the serial number in the ledger. The next keeps it if `virsh domjobinfo` shows no job since
libvirt's start. In any doubt it still draws a new one. Offering `confirm-save` was dropped, since the same offer would then be made for every snapshot.

**Test.** `libvirt_hook::saves::a_restart_of_libvirt_changes_the_stamp_only_if_the_memory_may_have_been_copied`. The script of this name needs real libvirt.

**Cost.** A few more calls of virsh when a watcher begins. Not measured.
