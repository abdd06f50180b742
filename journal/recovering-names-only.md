# Recovering only names

## The problem

`blockpool recover` used to rebuild ownership. It stopped every daemon, had each save its logs, merged those, fenced every session, and left every disk waiting for a reopen.
One silent host blocked it, or its writes were given up. The daemons' side had four states, since the old etcd could come back in the middle.

Heads and rescue files now say all that on the array. What is left is to give etcd its names, and to get the daemons into the new etcd.

## The options

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| The marker | A new one, as before | Keeping it would need no room. But an old etcd that comes back could then delete what the new one uses |
| Old daemons | They leave as at any stop, and exit with 1 | Joining the new etcd in place would spare the VMs their pause. It needs a second way to join, and etcd's addresses may have changed. Not built |
| Their signal | The marker has a successor, while a call stands | A request to end. It could stand without the new marker, and then ended every daemon that started |
| A daemon that wakes after the recovery | It accepts the new marker, and writes its rescue files | Shutting it out, as before. That loses the last copy of a write, and heads already keep it from doing harm |
| Asking whether the old etcd lives | Through the array | Over the network. A command with another cluster's certificates would hear nothing, and end a healthy cluster |
| A silent host | It gets an entry in the new etcd, from its notice | No entry. A reopen would take a paused holder for dead (R28) |
| A disk whose head says Deleted | It keeps its name, and is never served | Leaving it out. A release that was interrupted has its data under a hidden name, and only that command can finish it |
| A LUN that the folder has writes for | Left out until the operator vouches for the folder, unless one of its holders has answered | Comparing it with the map reads the whole LUN, and misses newer data in the very blocks that are to be written back. A made-up witness in etcd would make the disk wait, but tell hosts of a head that never was |

`--abandon-hosts` no longer gives anything up by itself. It marks the silent hosts as forgotten. `--accept-data-loss` runs the reopen.

## A wrong guess

Members used to sign each other in on the array, and that looked needless once silent hosts stopped blocking. An old test showed the case: a peer whose own mount refuses writes
holds the only copy, and has no notice. Without its address a reopen gives that copy up. So it stays.

## What the old tests found

- A delete that was paused across a recovery gave the new cluster's disk its last head, and a paused clone reported success. Both now read the marker.
- A reopen failed if the power was cut between a rename and its witness.

## What got weaker

Hosts and commands no longer leave a notice of each change in etcd. So an etcd that goes back under its own cluster id is noticed only by a process that has seen a later revision.
It can't cost data, and `recovery/old_etcd.rs` tests that in the place of the refusal. It lacks names until the operator recovers, and `status` lists them.

A saved log had each page twice. A rescue file has its blocks once, so a bad bit there makes that block unreadable.
