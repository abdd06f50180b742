# Finding etcd, and moving its seats

## The problem

A host knew etcd's members from one file, which only those members could bring up to date. Four bugs came of that: the members were all replaced while it was off,
the file was lost, `etcd reset` wrote a wrong address, or the members were those of an etcd that a recovery had replaced.
And a seat, once taken, stayed: with a member that could not start, or in a rack that had one already.

Only the chosen designs were built, and nothing was timed.

## Finding etcd

| Option | Why, or why not |
|---|---|
| `join` and `etcd reset` mend the file | It needs an operator, who has to guess the cause. `join` does so too |
| The members' addresses on the array | One more list to keep current, and an old etcd would write its own there |
| **Ask the hosts that are signed in on the array** | That list exists for `recover`, and belongs to the marker's cluster. A host with no member refuses the call |

An answer counts only if that etcd holds the cluster that the marker names. A host gives up a seat in another etcd only once it has found that one.
The search runs beside the keeper's rounds, so a mount that hangs stops no member.

## A member that keeps ending

Reading etcd's log for the reason would tie us to its words. The fact that matters is whether the others have a quorum without this member, so the keeper leaves it
stopped and takes a census. If that succeeds, all that was committed is with the others.

## Racks

Letting a free seat wait for a host of the right rack would leave etcd with two members for as long as a repair takes. So any host takes it, and the seat moves later.
The new member gets its vote before the old one is removed. Each move adds a domain, so seats come to rest.
