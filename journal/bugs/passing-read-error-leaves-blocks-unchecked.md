# passing-read-error-leaves-blocks-unchecked

**Found** by a model, as tester newtools. Blocks of an adopted volume that fail to read while it is fingerprinted get no fingerprints once they can be read again. When they change on the array, guests get the wrong bytes, and so does `disk export --from` without `--trust-files`.

**Cause.** `read` in crates/store/src/upkeep/fingerprint.rs takes a block for a bad sector after five tries with no pause, and `home.adopted` moves past it. `Chore::Fingerprint` is due only while `home.adopted` is not empty, so nothing comes back to it. stored/disk.rs (twice) takes an empty `home.adopted` to mean that every block has a fingerprint. By the code, so do reopen.rs and folders/making.rs.

**Fix.** `home.adopted` goes on covering the blocks that failed, so an empty range means again that all have fingerprints. How far the job has come is kept in the writer's memory.
So a bad sector holds nothing up, and each later epoch tries it again.

**Cost.** Such blocks stay unchecked until the disk's next epoch. While a sector stays bad, each epoch tries it five times and writes checkpoints for that (not measured), an export from a snapshot may need `--trust-files`, and a damaged folder is not reopened.

**Test.** The script of this name, and `a_later_writer_fingerprints_a_sector_that_can_be_read_again`.
