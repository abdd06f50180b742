# upgrade-undoes-full-clones-zeros

**Found** by a model, as a tester. `upgrade --without-etcd` takes a copy of an array of 0.2.0 whose redo log is older than a full clone's volume, if the guest's new blocks are all zeros.
The image's data comes back in their place, beside later writes to blocks that the log lists. The disk never had that state.

That breaks P15 and P167. It is what [upgrade-erases-full-clones-writes](upgrade-erases-full-clones-writes.md) has left.

**Cause.** `may_be_unwritten` takes any block of zeros for unwritten, and holes are skipped. That is right for a linked clone. A full clone began with its image's data, so zeros where the image has data show a write.

**Fix.** A full clone's unlisted blocks must be exactly its image's, zeros and holes too. Only what is a hole in both files is skipped.

**Test.** The script of this name. With `CONTROL=1` it shows that zeros which the log lists are accepted.

**Cost.** The check also reads where only the image has data.
