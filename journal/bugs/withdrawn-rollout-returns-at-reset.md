# A rollout that was taken back returned at the next reset

**Found** by a model, as tester operator. A rollout was killed and taken back. A later plain `disk reset` still gave dozens of clones the withdrawn image.

**Cause.** A reset notes its image in the disk's record before it begins. For a disk without auto-reset, the choice of clones ignored that note, and the choice of the image preferred it.

**Fix.** Every reset first drops the note from such a disk. The image of a reset that may still land has a hold of its own.

**Test.** The script `withdrawn-rollout-returns-at-reset`.

**Cost.** To finish an interrupted `disk reset --to`, give `--to` again.

**Not changed.** [An earlier trial](../trials/many-hosts-and-new-manual.patch) had `--clones-of` spare the clones without auto-reset. The help and P76 say that it resets every clone that is not in use,
and sites whose desktops another manager resets rely on that, so it still does.
