# A guest forged a linked clone's label

**How it showed.** The guest of a disk whose size was 1,000 past a multiple of 4 KiB ended it with a label. `disk restore --redo-log` then imported another tenant's volume as its image, and after a release the disk could not be adopted.

**Cause.** The label's place is beyond a linked clone's end, but inside a plain disk of that size.

**Fix.** `disk create`, `clone` and `adopt` refuse that size. For disks that have it already, a restore follows a label only if it names the volume's own identity, or an image that has a manifest in the snapshot (R33).

**Test.** `linked_clones::a_guest_cannot_give_its_disk_a_label_that_counts`.

**Cost.** One size in 4,096 is refused, and none of them is a multiple of a sector. New labels have one more field, which older programs ignore.

**What is left.** A disk that has that size already must be grown by 24 bytes before it is adopted again. If its guest has forged a label, it can't be restored without its manifest.
