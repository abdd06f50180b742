# lost-image-ruins-whole-plain-clone

**Found** by a model, as tester plain. A plain clone's image file is lost. The clone can't be read, exported or released, although its own volume has every block and the index proves them.

**Cause,** at f518cb3a. `fill_from` in crates/disk/src/procedures/stored.rs reads unwritten blocks only from the image. `CheckedImage::open` in crates/blockpool/src/commands/folders/image.rs demands the image's file, even where `compare_home` uses only its index.

**Open,** and untried. The script of this name shows it.
