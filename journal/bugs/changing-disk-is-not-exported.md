# changing-disk-is-not-exported

**Found** by a model, while testing the preview. `disk export` and `disk check` gave up on a disk that kept changing.

**Cause.** The owner deletes or overwrites what an older state needs. Both commands then began again, and a long reading is always overtaken.

**Fix.** An export moves to the disk's later state, and reads only what its file lacks of that (`stored/catch_up.rs`). A block that keeps changing is read first, and checked against the state that is opened next.
A check needs no single moment: a block that fails is no damage if the latest state has overwritten it, or has it in a sound place.
Holding write-back up for a reader was rejected, since write-through guests would wait for a backup.

**Test.** The script of this name.

**Cost.** An export of a damaged disk now fails after its first pass, and not at the first bad block. It still gives up if the guest writes faster than it reads, or keeps changing an adopted volume that lacks fingerprints.
