# cleaner-waits-on-old-checkpoint

**Found by** a fixer's run of the end-to-end tests. `overwrites_of_more_than_the_arrays_free_space_are_logged` failed once, and was first taken for a one-off. Twelve runs side by side on a busy machine all failed.

**How it showed.** A layered disk of 4 MiB took 8.2 MiB of a tight array, and its next write was never logged.

**Cause.** A round of cleaning sees only the last checkpoint. By that, the old segment had 4 MiB of live blocks, just over the half of the free room that copies may take. So the round failed, and was tried again for ever.
Later batches had overwritten over half of those blocks, but no checkpoint is written while a batch waits, except by a round's commit.

**Fix.** A round that has room for no victim is still committed if batches have followed its checkpoint. The next round then sees what they have freed.

**Test.** That end-to-end test, unchanged.

**Cost.** One more checkpoint before a cleaner gives up for lack of room.
