# failed-boot-gives-save-back-on-written-disk

**Found** by a model that tested the managers' connectors.

**How it showed.** A save file was restored on a persistent disk that the guest of a failed boot had written.

**Cause.** The undo gave the disk its last writer back, whatever the token had done.

**Fix.** A boot only reserves its token on a saved disk (A2), so its undo has no last writer to give back. No other undo of a boot passes a write either (A7).

**Cost.** A failed boot whose QEMU has written, if only to a qcow2 header, uses the save up.

**Test.** `a_failed_boot_that_has_written_is_not_undone`, and the script of this name.
