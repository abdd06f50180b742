# lost-index-hangs-all-clones

**Found** by a model, as tester plain. An image's index is wiped while the image is sound. Every uncached read of its clones hangs until an operator indexes it again.

**Cause,** at f518cb3a. crates/pool/src/image/index_reader.rs makes up only for single bad blocks of the index. Commands fall back on `pieces_by_content` in crates/blockpool/src/commands/folders/image.rs, and hosts have nothing like it.

**Open,** and untried. The script of this name shows it.
