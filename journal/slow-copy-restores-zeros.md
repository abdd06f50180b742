# A slow copy of a linked clone's volume is restored with zeros (open)

**How it shows.** A backup copies the file from start to end while the guest writes and a drain runs. `disk restore --volume-only` then gives zeros in blocks that never held any. Before drains copied the map, it gave the image's blocks. Such a copy is documented as no usable disk, but the option promises a mix of older and newer blocks. Found by a tester of the operator's tools.

**Promise.** P6.

**Cause.** The copy of the map ends the file, so it is newer than the blocks. It lists blocks that were still holes when they were copied.

**Why the copy stays.** Without it, drained zeros are lost along with the map, with no fault of the operator's.

**A fix to try.** Copy only the listed blocks that are zeros. The drain would have to read them all, or the owner to track them. Not tried.

**Test.** `known_issues/slow-copy-restores-zeros`.
