# restore-drops-interim-rescue

**Found** by a model, as a tester. etcd is lost, the owner dies, and the peer loses power after it has written its rescue. A restore with `--identity` then lacks the rescued writes, and the manual says to delete the old folder. That breaks P140. It began with the fix of export-steps-back-after-late-rename.

**Cause.** `find_state` leaves an interim rescue out until its holder has stopped in order, also for a restore, and also when no host is left that could take the disk over.

**Fix.** A restore takes any rescue, since it makes a new disk that no takeover takes back. So does an export with `--allow-older`.
A plain export can't know that no host is left, so it still leaves an interim rescue out (P7). It now says so.

**Test.** The script of this name, which failed before.
