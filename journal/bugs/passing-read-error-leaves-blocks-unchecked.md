# passing-read-error-leaves-blocks-unchecked

**Found** by a model, as tester newtools. Blocks of an adopted volume that fail to read while it is fingerprinted get no fingerprints once they can be read again. When they change on the array, guests get the wrong bytes, and so does `disk export --from` without `--trust-files`.

**Cause.** `read` in crates/store/src/upkeep/fingerprint.rs takes a block for a bad sector after five tries with no pause, and `home.adopted` moves past it. `Chore::Fingerprint` is due only while `home.adopted` is not empty, so nothing comes back to it. stored/disk.rs (twice) takes an empty `home.adopted` to mean that every block has a fingerprint. By the code, so do reopen.rs and folders/making.rs.

**Open.** The script of this name shows it.
