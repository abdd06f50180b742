# handover-forgets-that-source-has-run

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A migration's source runs on while the destination's write waits, and its daemon then dies. `handover --to` lets that old write land on newer data.

**Cause.** Only the source's daemon knew when the source had last written.

**Fix.** While such a write waits, the destination's daemon asks the source's once a second, and notes in etcd if it has written since. The command reads that too, while the token is incoming. A first version also refused a late handover, which must do nothing.

**Test.** The script of this name.

**Cost.** One look at the host's own status each second for each incoming connection, and one key for such a disk. Not measured.
