# lost-tcp-vm-pins-waiting-disk

**Found** by a model, as a tester. After a power cut, a waiting disk whose VM wrote over TCP can't be deleted, even with `--force`. The refusal advises a detach, which a waiting disk refuses. It takes a reopen first.
P146 says that a delete works for a disk that waits.

**Cause.** The note of a client over TCP now outlives a reboot (bb744153), and only a detach ends it.

**Fix.** A forced delete passes over a client that its host can't see, if every holder of the disk has been restarted or reported off, and has left no rescue. The reopen that such a disk needs would end the token too.

**Test.** The script of this name.

**Cost.** None.
