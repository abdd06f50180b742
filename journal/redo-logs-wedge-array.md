# Redo logs that fill the array (open)

**How it shows.** One guest's overwrites fill the array with its redo log. Applying needs room on the volume, and the ring gives nothing back until it is applied. Nothing is lost, but nothing drains until the array grows.

**Test.** `a_redo_log_never_takes_the_room_that_applying_it_needs` is expected to fail.

**Cures that were weighed.** None has been built.

| Cure | Against it |
|---|---|
| Allocate a block on the volume before it is logged | One op for each scattered write, which is what the redo log is there to put off. It also writes the volume before a fence (R23) |
| Allocate as much again in the redo log with each batch, and free that when applying is refused | One more op for each batch, and twice the space for new data. Another disk can take what is freed |
| Slow a writer whose chain is some multiple of its unapplied blocks | It only moves the limit, and stops disks that wait for a fence far sooner |
| Free the blocks of the chain that later batches have replaced | The only one that ends the deadlock. But a batch counts only with all its blocks (R14), so every reader, `disk restore` included, would have to tell such a hole from damage |
