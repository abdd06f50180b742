# An export that began amid a revert mixed two states

- **Found by** a model that tested the tools.
- **How it showed.** The file was the reverted disk with 150 MiB of the discarded data.
- **Cause.** A revert renames the head before it writes its checkpoint. An export in between took both states for one history, in which no block becomes unwritten.
- **Fix.** The catch-up clears each changed block that is unwritten, and begins again if the image is another.
- **Test.** `crates/lab/tests/regressions/stored/export-begun-amid-revert-mixes-states`.
- **Cost.** One more look at the map for the changed ranges.
