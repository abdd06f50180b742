# second-blockcopy-loses-save

Found by a model, as tester newhook.

**How it showed.** A VM was moved to another disk by `virsh blockcopy`, and back. Its next save couldn't be restored.

**Cause.** The watcher skipped each disk that the ledger had a token of, although the new attach had ended that token.

**Fix.** The watcher remembers which disks it has seen leave the XML, and takes on the current token of one that comes back. A disk that has stayed keeps its
token, so no VM takes another's.

**Test.** `libvirt_hook::migrations::a_vm_that_is_copied_back_to_its_first_disk_is_saved_and_restored`. The script of this name needs real libvirt.

**Cost.** None.
