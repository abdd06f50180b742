# Reopen said that a disk with a damaged redo log was not waiting

**How it showed.** A reopen was killed, the array lost power, and the second run said "not waiting, so there is nothing to reopen". The disk went on waiting. It took a busy machine.

**Cause.** The command knows of damage only from the owner's status. That has none while a takeover is yet to read the chain, or if the owner is slow to answer.

**Fix** (R28). For any disk that is being taken over, the command waits for the takeover with a drain. It then says what the disk waits for and how to give that up, or else that there is nothing to reopen.
It gives up nothing in that run, since the operator may not have seen that loss.

**Test.** `redo_logs::damage::a_disk_whose_takeover_has_yet_to_find_the_damage_is_not_said_to_be_sound`.

**Cost.** Refusing a sound disk that is being taken over takes as long as its drain.
