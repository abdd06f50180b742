# blockcopy-without-etcd-loses-save

**Found** by a model, as tester guests. etcd pauses while a VM is switched to the target of a `virsh blockcopy` and then saved. The save succeeds, and can never be restored.

**Cause.** `follow_xml` (libvirt/watch.rs) needs etcd to learn the target's token and to mark the disk, and stamps the VM only afterwards.

**Fix.** The host's daemon has a note of the token that it gave to each client, so the watcher takes the token from there and stamps the VM at once. The mark follows when etcd is back, or with the VM's end.
A save that is ahead of the watcher is [named without the token](save-to-file-before-stamp-is-lost.md). A note by `disk attach` would have missed an attach from another machine, and could be out of date.

**Test.** The script of this name, and `a_disk_that_a_vm_has_got_while_etcd_is_down_is_saved_with_it`.

**Cost.** None is known. The daemon's note ends with QEMU. So a whole save that fits between the switch and the watcher's next look still needs etcd.
