# reader-connects-amid-last-step-of-delete

**Found** by a model that read the delete's guard. With the command's rename held up, a backup connected, and the disk was deleted under it with no `--force`. A release did the same.

**Cause.** No head shows a reader, so nothing made the rename fail after the last look for readers.

**Fix.** The command sets `may_end` in the disk's entry in etcd, and only then asks for readers. A host lists a new reader, and only then reads that entry. So one sees the other.
A host that finds the mark gives the disk a new head before it answers. The rename then fails, and the command asks again. The mark goes with its head.

Holding new readers off for as long as the command is connected was not built. It misses a host that starts meanwhile, and the rename of a command that was killed.

**A regression of that fix,** found by a model that tested it: a failed delete left its mark, and while the array took no renames every reader of that disk was refused.
The mark now names the attempt, which takes it back if its look refuses or the array turns its rename down. A mark that two attempts share stays. `failed-delete-keeps-readers-out` shows it.
A killed command's rename may still land, so its mark stays too: `killed-delete-keeps-readers-out` is open. Letting the reader in after a failed change of head would bring the first bug back.

**What is left.** A full etcd takes no mark, and a host of 0.4.0 or without etcd reads none. If another host still has the disk open, the reader waits up to 30 s for it to close, and is then refused.

**Cost.** A read of etcd in each reader's handshake, which waits up to 1 s for a silent etcd. A write and one more question to the hosts in each unforced delete or release.

**Test.** The script of this name, in `regressions/discarding`.
