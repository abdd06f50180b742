# reader-reaches-next-template

**Found** by a model, as tester guests. After a daemon's restart a Proxmox template is freed under its reader, which then reads the next template of that number.

**Cause.** That of image-delete-misses-idle-vm.

**Fix.** The same: the template is not freed while that process lives.

**Test.** The script of this name.

**Cost.** None is known.
