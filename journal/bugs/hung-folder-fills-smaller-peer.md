# hung-folder-fills-smaller-peer

**Found** by a model, as tester core. If hosts differ in memory, one disk with a hung folder fills its smaller peer, and healthy disks of other hosts that use this peer can't write.

**Cause,** at f518cb3a. `Accounts::credit` in crates/disk/src/state/lease.rs grants any owner all the mirror room that is left. An owner's limit follows its own memory, and a peer's room is 1.5 times the peer's own limit.
`Peers::flaws` in policy/peers.rs doesn't count a full peer, so `as_owner` never moves the other disks away from it.

**Open,** and untried. The script of this name shows it.
