# earlier-versions-import-cannot-be-repeated

**Found** by a model, as a tester. An earlier version's import of a path with a space was interrupted. After the upgrade the same command is refused, with the advice to run it again.

That breaks P50. It came with the fix of [advised-repeat-lacks-its-options](advised-repeat-lacks-its-options.md).

**Cause.** The old claim has the path bare and the new one quoted, and `is_same_command` compares the text.

**Fix.** Commands are compared without their quotes. A repeat begins afresh, so two paths that differ only in those do no harm.

**Cost.** None.

**Test.** The script of this name.
