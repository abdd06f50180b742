# cut-resized-qcow2-is-imported-empty

**Found** by a model, as a tester. A qcow2 file that was grown with `qemu-img resize` lacks its last 4 KiB. `image import` succeeds, and the whole image is zeros. So it is for a file that was never grown and ends after 192 KiB.

That breaks P122, by which only a raw pipe may pass if it is cut short.

**Cause.** The cut has taken the L1 table, which a resize moves to the file's end. qemu-img reads it as zeros, and its check allows a table to end less than one cluster beyond the file. It then finds only leaked clusters, and `NO_DAMAGE_FOUND` allows that. Nothing compares the tables' own places with the file's length.

**Fix.** The import refuses a qcow2 file that ends before its L1 table or any L2 table does. The other formats have their tables before their data, whose end is checked.

**Cost.** None.

**Test.** The script of this name, which failed before.
