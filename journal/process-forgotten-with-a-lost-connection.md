# A process that had lost one connection was forgotten when it hung up another

**How it showed.** A process had two connections to a disk by its plain name. The host closed one, and the process hung up the other. After a reopen it was served the plain name, like a new VM.

**Found by** a review of [the fix for plain names](plain-name-outlives-reopen.md), by reading. A tester of the clients then reproduced it with real daemons.

**Cause.** Only the end of the last open connection decided whether the process's file was removed.

**Fix** (R28, `daemon/plain_names.rs`). The file counts the connections that the process has yet to hang up, and so that count outlives the daemon. A new connection takes the place of a lost one.

**Test.** `a_process_is_forgotten_only_once_it_has_hung_up_every_connection`.

**Cost.** A process that loses two connections and makes only one again is remembered until it ends.
The files in `SOCKET.clients` change their format: they end in a `+` for each further connection. A daemon from before this fix takes that for part of the pinned name, and refuses the process. 0.1.0 has no such files.
