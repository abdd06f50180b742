# raw-disk-is-imported-decompressed

**Found** by a model, as tester newtools. A raw disk in vm.raw whose guest has written a gzip or xz stream to its start is imported as the content of that stream, with no word.

**Cause.** `unpack` in crates/blockpool/src/commands/unpack/mod.rs decompresses by the first bytes, and only then looks at the name. `gzip::Members` now allows zeros after the last member.

**Open.** The script of this name shows it.
