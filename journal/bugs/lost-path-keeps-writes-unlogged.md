# lost-path-keeps-writes-unlogged

**Found** by a model, as a tester. Only a disk's owner loses its mount, and its guest writes. A power cut 25 s later loses that write, although the peer had it and an idle array.
If the owner is paused as well, the write is saved. This breaks P35 and P84, unless one host's lost path counts as an array that doesn't keep up.

**Cause.** An owner with a writer leaves the logging to its peer only for a durable flush, and a peer makes a spare copy only while the owner is silent (`next_resignation`, `spares_due`).

**Fix.** An owner tells its peers when the array answers other hosts and not it. Its peers then make spare copies (S16), which need no seal and no etcd.
A mount that has become read-only loses the same writes, and still answers. So an owner whose logging fails also says that if it can't make a file, another host can, and it then still can't.

| Option | Verdict |
|---|---|
| The owner resigns when its writes are overdue | Each resignation stops reads, for up to 6.8 s ([lost-path-pins-vm-with-full-buffers](lost-path-pins-vm-with-full-buffers.md)), and this would take one every 7 s |
| A peer carries out the owner's writes to the folder | It would free the buffers too. But a flush covers only its own client's writes, so two machines would share one segment and its flushes |
| Spare copies as they were | Each held the whole log, and the next was due as soon as another write had come. A silent owner sends none, but this one would have filled the array |
| **Spare copies that rest on earlier ones** | Chosen. One is begun at most every 7 s. It replaces those that are at most twice its size, so a reopen reads few |

A peer has numbers for 4,096 copies in an epoch, which last at least eight hours. Then it rescues its log, once etcd takes a write, and the next epoch has new ones.

**Tests.** The script of this name, and three in `crates/disk/tests/hosts/lost_path.rs`: a guest that writes on, one that does so for nine hours, and a read-only mount. All failed before.

**Cost.** A new message. The copies free no buffers, and take room on the array until the owner has logged their writes ([spare-copies-fill-array](spare-copies-fill-array.md)). They leave the cleaner's reserve alone.

**Wrong guesses.** The first try copied only once, since a write that reaches a peer woke none of that disk's tasks.
It also had a flag in every heartbeat. That one byte shifted all runs in virtual time, and `hosts_that_each_get_few_ops_share_the_array_while_backlogs_fill` got a fairness of 0.899, where it needs 0.9. A message that only such an owner sends leaves healthy hosts' traffic as it was.

**What is left** is [path-lost-in-checkpoint-voids-spares](path-lost-in-checkpoint-voids-spares.md), [errand-sticks-on-second-hung-mount](errand-sticks-on-second-hung-mount.md) and [hung-writes-get-no-spare-copies](hung-writes-get-no-spare-copies.md).
