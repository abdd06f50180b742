# A dropped save guarded an image for ever

- **Found by** a model that tested the recent fixes.
- **How it showed.** A saved VM with only a CD of ours lost its save, and then the CD. `image delete` stayed refused after the VM had been started and stopped.
- **Cause.** The hook ended a save's note only for a VM that still read something of ours.
- **Fix.** The ledger remembers of which VMs' saves it has told, and their next start ends the note whatever disks they have. Asking etcd at every start would hold up VMs that never use blockpool.
- **Test.** `a_start_ends_the_note_of_a_save_even_if_the_vm_no_longer_reads_the_image`, and the script of this name.
- **Cost.** A small file for each such save. If the changed VM only ever starts on another host, the delete still needs `--force`.
