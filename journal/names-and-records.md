# Names, records and the operator's commands

These are choices of design, argued and then tested on running clusters. Only the first has a figure.

## One round trip to open a disk

Records must be keyed by an id that is never reused, and clients come with a name.

- *Two reads* double etcd's share of opening a disk, in the very minute that 4,000 desktops do it.
- *Caching name to id* helps only a host that has seen the disk, and the storm is cold.
- *A copy of the record under its name* doubles every swap.
- *Chosen:* half of a disk's id is a hash of its name. One transaction reads the name and the newest record with that prefix.
  When two names collide, a second read follows.

`disk clone` makes 4,000 disks in 1.1 s against the stand-in, and `disk list` shows them in 0.08 s (e2c7e4e, 4 hosts, one run).

## Commands that are interrupted

A command claims the name, works on the array, and then publishes. Hosts don't see claims, so nothing half made is served.

The first plan put claims under a lease, and had the next command clear up an expired one. That deletes a volume on a guess:
after a crash between claim and create, someone may have put a real volume there. So claims have no lease, and stay until
`disk delete` is run, which the error message and `status` both say.

That left one hole. The array can't fence a *delete*: a command that was paused just before it deleted a volume would delete
the next volume of that name when it woke. [identity.md](identity.md) closes it.

## Deleting what may be in use

For a disk, the swap of a clean record settles the race: a host must change the record before it acknowledges a write.

An image has no record to swap. Our wrong guess was that asking the members for clients, before and after hiding the name,
is enough. Reading the daemon showed otherwise: with etcd down, a host falls back on its last reading of a name. After a delete
and a new import, that would serve old cached blocks mixed with the new volume. Now the question also makes the host forget
the name, and every host must answer it, member or not, unless its port is closed or the operator has run `forget`.

A deleted disk's record stays for a week, so that stragglers learn to let go (R4). For ever would be 1.5 million records a
year, for a fleet that is cloned afresh each night.

## A restored etcd

- *Comparing etcd's cluster id in replies* is too late for writes: an old host's swap has applied by then, perhaps to a record
  that has been reopened, since revisions repeat after a restore.
- *Chosen:* an identity key, drawn again when the cluster id differs, which every transaction compares. Each record carries
  the identity that wrote it, so no pass over all records is needed, and none can be interrupted.

The design says that a restore starts a new cluster identity. **It doesn't always:** etcd derives its id from the token and the
peers' addresses, so a restore with the old token keeps it, as `restoring_etcd.rs` asserts. Hence a second line of defence: a
process that sees the revision go back confirms that with a write, and then deletes the identity. That can miss, so
the guide's page on restoring etcd, since [replaced](recover.md), makes the new token a step, and has the operator check the result.

Deleting or releasing a clone had to erase its bitmap. Otherwise its record, back from a backup, would have found a bitmap that
looked right beside a volume that someone else had written since. Now that record's [identity](identity.md) leads to no volume.

## N and the number of hosts

A host can't refuse to start because there are too few, since the first always is. So making a disk is what is refused, and
`status` is critical while N or fewer hosts are up. N itself is set by the first host, and changes only when no other is a member.
