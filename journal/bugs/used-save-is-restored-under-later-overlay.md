# used-save-is-restored-under-later-overlay

**Found** by a model, as a tester. A VM is restored, gets an overlay from a disk-only snapshot, writes, and crashes. The used save file is restored again. The guest lacks those writes and writes beneath the overlay, so its next boot finds a mix of both runs.
P177 says that a file is restored only once.

**Cause.** `for_restore` in libvirt/admission.rs looks for overlays only in the save file's XML, and ignores the head's mark `overlaid`. The disk itself has had no write.

**Fix.** That of [the same after a blockcopy](used-save-is-restored-after-blockcopy.md): an overlay is another writable disk.

**Test.** The script of this name, and `a_used_save_stays_refused_if_its_guest_has_got_another_disk`.

**Cost.** As on that page.
