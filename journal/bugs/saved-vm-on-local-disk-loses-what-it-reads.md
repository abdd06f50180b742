# saved-vm-on-local-disk-loses-what-it-reads

**Found** by a model that tested the VM managers. A VM on a local file read a clone, a snapshot and an image, and was saved. All three could be discarded with no `--force`.

**Cause.** What a saved VM reads was noted only under its own blockpool disks, and this one had none.

**Fix.** The hook notes such a save under the VM's UUID, and removes the note at its next `started`. Either word is kept on the host's disk, and repeated until the site has it. A lock for each VM keeps an earlier word from following a later one.

**Test.** The script of this name, and two tests in `end_to_end/libvirt_hook/pins.rs`.

**Cost.** Such a VM's start and save each ask etcd, and wait up to 5 s if that is down. A save that is deleted leaves its note, so `--force` is needed until that VM starts with a read-only disk again.
