# cut-vhdx-is-imported

**Found** by a model, as a tester. A VHDX of a 5 GiB disk that lacks its last 2 MiB is imported with no error, and the image has zeros there. A small one that lacks its last byte passes too.

That breaks P122: an import gives the disk that the file was made of, or fails.

**Cause.** `convert::to_raw` finds a cut by the offsets of `qemu-img map`, which gives none for a VHDX. So it relies on qemu-img's own check at opening. With qemu-img 10 that refused the same cut for disks of 1 and 40 GiB, but not for 5 GiB, probably since it counts the table's bitmap entries as blocks. `Layout::end_of_vhdx` knows where the last block ends, but is used only to look for data beyond it.

**Fix.** The import reads the block table itself, and refuses if a present block ends beyond the file. Only what lies within the disk counts, since a last block may be stored short.

**Cost.** The table is read once more.

**Test.** The script of this name.
