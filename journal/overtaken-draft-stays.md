# The draft of an overtaken release stayed on the array

Found by a tester of the fix.

**How it showed.** Several releases of one linked clone started close together, on a file system without times of birth. Eight disks left seven drafts.

**Cause.** The overtaker's delete found no name, the loser then gave it, and the overtaker removed the pin. Without the pin or a time of birth, no delete could tell whose the name was.

**Fix.** A draft's name holds its own identity, so deleting the draft always removes that name.

**Test.** `regressions/names/overtaken-draft-stays`. It makes the state that the race leaves.

**Cost.** One more flush of the folder when a draft without a name or a pin is deleted.
