# Upgrades host by host

## The problem

Links demanded one protocol version, so every release stopped every daemon at once. Two bugs showed what else was missing.
A new command took the old daemons' refusals for silence, so a second start took a running VM's disk without `--force`.
And the package advised a restart host by host, after which that host could not come back.

## Options

| Option | Result |
|---|---|
| Negotiate a version for each link, and keep both protocols | Tried earlier (`trials/many-hosts-and-new-manual.patch`). It would keep two protocols of the pool, which changes most |
| Serve beside 0.3.0 as it is: hide behind `unshared`, and change no stored format | A prototype of 29 lines worked: 24,994 requests, none wrong, the longest 1.1 s. Without its rules 2,767 links dropped. One run each. Rejected, since the cures of this release change heads and the log's messages |
| One last stop of all daemons, and then levels, pool versions and a floor, as Ceph has | Chosen |

## Decisions within it

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows a receiver's level? | The link, from the hello. It drops what the other end can't read | The list of members, as in the prototype. That covers one cell, and is only a hint |
| How do pools stay apart? | The daemon tells its core that hosts of another pool don't share | A field in the core's `Member`. The core needs no notion of releases |
| What locks 0.3.0 out of etcd? | A new form of the cluster's key, which also holds the floor. Every daemon and command reads that first | A new identity, as after 0.2.0. Every transaction checks that, so a running VM's watcher could no longer vouch for it |
| Where does the floor outlive etcd? | In a notice on the array, written before etcd's | The marker's version. It has one digit, and `recover` writes a new marker, which would raise the floor unasked |
| How are the log's bytes pinned? | A deserializer that makes up one message for each variant, nested ones too | Samples by hand, which miss a nested variant. `serde-reflection` keys types by their bare names, and the log has several kinds of `Result`; it was not run |
| How is a later level tested before it exists? | This tree is built again with six edits: level, pool, the pool's variants in another order, and a new message with each heartbeat | A switch in the program, which would ship |

The new key has a price. The old `blockpool-etcd` reads it too, so it only keeps its member running until it is restarted.

## Measured

Four hosts, two layered and two plain disks under QEMU's client, on a machine that others loaded heavily. One run each.

| Upgrade | Requests | Wrong or failed | Longest wait |
|---|--:|--:|--:|
| Host by host and back at one level, with four migrations and two kills | 19,425 | 0 | 1.12 s |
| The same towards the next level and another pool | 17,470 | 0 | 1.42 s |
| From 0.3.0, with 12 old commands tried while all daemons are stopped | 13,323 | 0 | 7.27 s |

The second that most guests wait is QEMU's pause before it connects again.

## Open

- Nothing is gated on the floor yet, since level 1 has no later format. The first such format must carry the floor into the core, and give the simulator's hosts random levels.
- A command that had connected before the floor rose runs to its end. It writes only formats that the new release reads.
