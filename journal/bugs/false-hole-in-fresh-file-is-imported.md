# false-hole-in-fresh-file-is-imported

**Found** by a model that compared our assumptions with what other projects report.

**How it showed.** A file system called fresh data a hole, and counted no room for it yet, as ZFS has done. An import or an adoption gave zeros, even with the right `--sha256`.

**Cause.** Holes were believed if the reported data explained the allocated size. ZFS raises that size only seconds after a flush. The checksum was of what reads gave, but the copy then skipped the holes.

**Fix.** With `--sha256`, a raw disk's holes are never believed. In any file that has changed in the last ten minutes, up to 32 blocks of its holes are read: at evenly spread places, or where the data around such a place ends. One that isn't zeros makes the command read the whole file.

**What is left.** Samples are no proof. A small false hole between true ones can be missed, and only reading every hole would show it. qemu-img believes the holes of what it converts.

**Cost.** Up to 32 small reads for a fresh file. An import with `--sha256` reads its holes twice.

**Test.** The script of this name.
