# Removing an incomplete copy freed no space

Found by a tester of the fix.

**How it showed.** An import was killed, etcd was lost, and the operator removed the incomplete file [as told](half-made-volume-is-adopted.md). Its data stayed on the array.

**Cause.** The file has a hidden name too, which the message left out.

**Fix.** The message gives both names.

**Test.** `regressions/names/incomplete-file-keeps-its-space`.

**Cost.** None. The identity's bin and an index that the import had begun still stay behind.
