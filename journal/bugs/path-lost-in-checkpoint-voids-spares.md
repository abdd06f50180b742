# path-lost-in-checkpoint-voids-spares

**Found** by a model, as a tester. An owner alone loses its path just as a checkpoint has landed. Its peer makes spare copies of all later writes, but a reopen after a power cut uses none of them.
All writes since the loss of the path are lost, however long ago that was. This breaks P35 and P84.

**Cause.** The owner never learns that the checkpoint is whole, so the copies rest on the mark before it. The folder ends at the checkpoint, and `extend_by_spare` takes only a copy that has the end's checkpoint.

**Open,** and untried. The script of this name shows it. Taking any later copy would be wrong: a checkpoint that has counted may have made a snapshot or a reset, or freed the copy's files.
The reopen would have to show that the end's checkpoint never counted, or lay the copy's writes over it.
