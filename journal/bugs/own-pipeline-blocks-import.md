# own-pipeline-blocks-import

**Found** by a model, as a tester. A script still holds a finished file, and runs `blockpool image import … | tee log`. The import is refused: "tee has the file open for writing; wait until it has ended". It never ends before the import does.

That breaks P122, and came with the fix of [slowly-arriving-file-is-adopted](slowly-arriving-file-is-adopted.md), which means to let such a script through.

**Cause.** `ensure_no_writer` spares only the command's callers. The rest of its pipeline has inherited the same handle.

**Fix.** A descriptor doesn't count if one of the command's callers has the file open for writing under the same number, which is how a shell passes it on.
A download whose output was redirected to it has the file under another number too, and still counts.

**Test.** The script of this name.

**Cost.** A writer that happens to use the same number as a caller is noticed only if it writes during the command.
