# A host that has lost its path to the array

[Any path to the array](any-path-to-the-array.md) has replaced this design.

In 0.2.0 such a host's VMs could be detached and migrated, since ownership lived in etcd. Now each of those steps is a rename on the array.
Reading the core against the old corner tests showed that `disk detach` and `disk attach --incoming` would wait for ever: both are passed to the living owner, which can't rename.
That is just when an operator wants the VMs off that host.

| Option | Against |
|---|---|
| The destination takes the disk at `attach --incoming` | The source's writes then hang, and a migration can't end while they do |
| The operator stops the VMs and starts them elsewhere | It works, and costs each VM a crash |
| A peer does all the host's array I/O | A flush covers only its own client's writes, and sessions belong to a machine |
| **A peer does its reads and renames** | The host still logs nothing, so its buffers fill |

Reads are checked and a rename lands once, so it doesn't matter who sends them, or how often. No rule changes.

The danger is doubling the load on an array that is only slow. So the trigger is not one slow request. It is a host that has had no answer to anything for 2 s, or an error.
0.2.0 took a hint from the daemon's probes, which need up to 11 s and can't tell one host's trouble from everybody's. The path now counts as lost only once another host has been answered.

An owner with a lost path and no writer seals itself, and its peer takes over. If the array hangs for all hosts, nothing moves, so a VM that reconnects goes on from memory (P45).

In `crates/disk/tests/hosts/lost_path.rs`, in simulated time: an uncached read is answered within 5 s, a migration's destination is ready within 10 s, and a disk whose guest has gone is closed by another host within 20 s.
Two things failed on the way. A peer learnt of a resignation only from the digests in heartbeats, after the owner had taken the disk back. And the question for the array's room hung without counting as silence.
