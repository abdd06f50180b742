# plain-clone-cannot-be-reopened

**Found** by a model, while testing the preview. The reopen of a plain clone was refused if its folder had gone back by more than a host's memory, or its image had a bad block.

**Cause.** The reopen takes given-up writes off the volume by logging the image's blocks again. That log had to fit into memory, and needed every block of the image.

**Fix.** A log that doesn't fit goes to the folder, as batches of an epoch that has no head. They count by becoming the reopen's base, and change nothing that a guest reads.
A block that the array gives and the pool then refuses is damaged in the image, and is left alone.

**Test.** The script of this name, and `plain-clone-needs-its-image-to-reopen`.

**Cost.** Such a large reopen needs room on the array.

The script plain-clone-needs-its-image-to-reopen covers the refusal that must stay.
