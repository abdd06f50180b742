# blockcopy-from-local-disk-loses-save

**Found** by a model, as tester guests. A VM with no blockpool disk gets one by `virsh blockcopy`. Its next save can never be restored.

**Cause.** Only a watcher takes such a disk on, and that VM had none.

**Fix.** `disk attach --as` on a host with libvirt leaves a process that starts a watcher for the VM that gets the export. Watching all VMs would have broken the promise that others are left alone.

**Test.** The script of this name, and `a_vm_that_gets_its_first_disk_by_a_copy_is_saved_and_restored`.

**Cost.** That process reads libvirt's status files twice a second, until a VM has the disk or the token has ended.
