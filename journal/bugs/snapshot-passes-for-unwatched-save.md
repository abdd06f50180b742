# snapshot-passes-for-unwatched-save

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A VM's watcher is killed. A snapshot of its memory is then restored after a later save, on a disk that has changed.

**Cause.** Only the watcher changes the stamp between two copies of the memory, and nothing noticed its end.

**Fix.** It holds a lock while it lives. A save that finds the lock free is restored only after `libvirt confirm-save`.

**Test.** The script of this name, and `a_save_after_the_watchers_death_must_be_confirmed`.

**Cost.** Such a save needs the operator's word, also if there was no snapshot.
