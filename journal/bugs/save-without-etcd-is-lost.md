# save-without-etcd-is-lost

**Found** by a model, as tester newvms. A VM that is saved while etcd is down can never be restored, if a read-only disk had a writer while it ran.

**Cause.** The fix of save-without-etcd-forgets-read-only-disk took its guess at that disk's version for a fact.

**Fix.** A guess has only 32 bits, so a restore knows it for one. If it doesn't fit, the refusal offers `confirm-save`.

**Test.** The script of this name, and `a_restore_judges_a_read_only_disk_although_etcd_was_down_at_the_save`.

**Cost.** None is known.
