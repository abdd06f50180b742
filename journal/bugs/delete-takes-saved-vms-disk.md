# delete-takes-saved-vms-disk

**Found** by a model, as a lead in the code, and shown by the model that fixed it. `disk delete` removes the disk of a saved VM, or one under an overlay, with no word.

**Cause.** It looked only at attachments, and a saved VM has none.

**Fix.** Without `--force` it refuses a disk that is marked as saved or overlaid.

**Test.** The script of this name, and `a_saved_vms_disk_is_deleted_only_by_force`.

**Cost.** A disk whose save was removed needs `--force`. Before libvirt 10.5, so does each used disk with auto-reset.
