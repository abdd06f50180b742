# blockcopy-without-etcd-loses-save

**Found** by a model, as tester guests. etcd pauses while a VM is switched to the target of a `virsh blockcopy` and then saved. The save succeeds, and can never be restored.

**Cause.** `follow_xml` (libvirt/watch.rs) needs etcd to learn the target's token and to mark the disk, and stamps the VM only afterwards.

**Open.** The script of this name shows it.
