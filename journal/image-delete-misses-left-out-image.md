# An image is deleted from under an overlay that is a left-out image

**How it showed.** A qcow2 overlay is imported as an image with `--as-is`. Its manifest is damaged and etcd is lost, so `recover` leaves it out. `image delete` of its backing image succeeds without a word.
The overlay is adopted again, as the guide says, and can't be opened. The same happens if it has a linked clone that is left out too. With the manifest the delete is refused. Found by a tester of [the earlier fix](image-delete-misses-nameless-overlay.md).

**Promise.** P15 and R33.

**Cause.** `overlays_on` finds a nameless image only through the record of a linked clone. `left_out_volumes` goes by redo logs, and an image has none.

**Fix.** The search reads every identity that has a manifest, a folder or a hidden name, and that etcd doesn't know ([making-and-removing-disks.md](making-and-removing-disks.md)).

**Test.** `regressions/names/image-delete-misses-left-out-image`.
