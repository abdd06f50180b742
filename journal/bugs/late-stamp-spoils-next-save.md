# late-stamp-spoils-next-save

**Found** by a model, as tester guests. A VM is saved, restored and at once saved again. The second save is refused for good.

**Cause.** A call of the first run's watcher reached libvirt after the restore, and gave the VM the old tokens. Such a call can't be withdrawn.

**Fix.** The ledger keeps the serial numbers of stamps that had not arrived when their run ended. No earlier copy of the memory has one, so a save under it is recorded. A dismissed watcher sends no stamp.

**Test.** The script of this name, and `a_save_under_a_stamp_that_an_earlier_run_has_sent_is_restored`.

**Cost.** Two small files for each VM.
