# power-cut-in-checkpoint-fails-check

**Found** by a model, as tester record. A power cut during a checkpoint leaves an empty header file. `disk check` then calls the sound disk damaged, and after a snapshot it goes on saying so.

**Cause,** at f518cb3a. `write_apart` in crates/store/src/batch.rs creates `POSITION.header` under its final name, and then writes it. A crash between the two leaves it empty.
Its name proves the position, so `find_end` takes it for the folder's end, and the reopen makes it the base. Nothing writes the copy again.
A snapshot of the unchanged disk pins that checkpoint. `check_one` in crates/store/src/check.rs counts each copy that can't be read as damage.
The disk or its snapshot really rests on a checkpoint that is in one file only.

**Fix.** A reopen writes the missing copy before it makes that checkpoint the base. Those are the bytes that were meant for that place. A closed disk is read at its base, so an interrupted tidy's checkpoint is not judged.

**Test.** The script of this name.

**Cost.** One or two more reads in a reopen. If the array is too full for the copy, the reopen goes on, and the check rightly reports it.
