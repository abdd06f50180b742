# Drain passes undone zeroing

**Found by** a model, as tester `plain`.

**How it showed.** A volume went back to before a guest's zeroing, and a drain succeeded.

**Cause.** Only blocks with data were sampled.

**Fix.** Before a group is written back, its two longest zeroed ranges are searched for a block that has data on the volume. That becomes a sample.
The map can't tell which block had data, since a merge drops the older entry.

**Cost.** Up to six more ops for a group with zeros. Only the 64 KiB after a range's first hole are searched, so on storage that shows no holes a range may get no sample.

**Test.** `regressions/fingerprints/drain-passes-undone-zeroing`.
