# An overtaken create left its redo log on the array for good

**How it showed.** A delete overtakes a create that is about to pin its redo log. The pin comes out just before the bin goes, and the redo log gets its name while the delete's second pass removes that pin.
Nothing is killed, and the name stays through every later create and delete. No data is lost, but the torture would report it. Found by a tester of [the fix that caused it](overtaken-command-leaves-a-pin.md).

**Promise.** R26.

**Cause.** `delete_once` sees that the file has got its name, and moves that to the bin, which has gone. `move_name_to_bin` then asks `has_name`, which says no since the pin has gone too. So does the create when it clears up.

**Fix.** Remove a redo log's name directly there, since no other identity will have it.

**What is left.** By reading, the name still stays if the delete is also killed between removing the pin and the name, in that second pass.

**Cost.** None.

**Test.** `known_issues/late-redo-log-keeps-its-name`.
