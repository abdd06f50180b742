# export-walks-adopted-holes

**Found** by a model, as tester admin. Export and restore go through every block of an adopted volume's holes until it has fingerprints, and fingerprinting holes takes hours.

**Cause.** `Export::next` in `crates/store/src/export.rs` gives one piece for each `Adopted` block, and never asks `end_of_hole`, as `check` does. Nor does `upkeep/fingerprint.rs`.

**Open.** The script of this name shows it.
