# Setting hosts up with `init` and `join`

## The problem

Following the guide as a new administrator took 63 commands and six edited files for three hosts. Nearly all of it was certificates and etcd. Replacing a dead
member of etcd was left to "etcd's usual way", and then needed an edit of every host's endpoints.

It now takes eight commands, counted on every host: three installs, `init`, two `join`s, `disk create` and `disk run`. That leaves out mounting the array and
building the package. A VM from a golden image takes nine. In containers on one busy machine, `init` took 1.2 s, the first `join` 0.7 s and the second 5.2 s (one run).
etcd refuses a new member until the others have been connected for 5 s.

Only the chosen design was built. The others below were rejected by argument, and have no numbers.

## Where the authority is

| Option | Why, or why not |
|---|---|
| On the first host | No host can join once that has died |
| On every host, or in etcd | A retired host's disk can then make new certificates, so revoking its own means nothing |
| In the clear on the array | Every backup, and NFS's traffic, has the key |
| **On the array, sealed with a secret that hosts keep** | It takes both. Whoever has the array can destroy the disks anyway |

## How a machine joins

| Option | Why, or why not |
|---|---|
| It calls a host's port with the token | The expiry needs no clock. But that port, which admits nobody without a certificate, would have to talk to strangers |
| The token holds a key and a certificate | It is a kilobyte long, and can't expire |
| **The token opens a sealed invitation on the array** | No new listener. It also proves that the machine has the right array mounted |

The price is that expiry goes by clocks, and by daemons that remove the file. An old token with an old snapshot of the array still opens it.

## Who changes etcd's members

Commands could add and remove members themselves. But one that is killed between adding a second voter and starting it leaves etcd without a quorum, and nothing
would fill a seat on a large site. So a service on every host decides for itself (`keeper/plan.rs`), and `forget` only removes.

- A host starts as a learner. etcd admits one at a time, which orders joins that race.
- A host takes a seat only once its daemon has registered, and while it isn't forgotten. Otherwise a host that is alive would add itself again between `forget`'s two steps.
  Those can't be swapped, since with two members the leaver's vote is needed.
- A voter that finds its log gone has itself removed, and learns anew. One with an *old* log makes etcd panic at each start, `status` names it, and `etcd reset` mends it.
- The members' addresses are in a file of that service's, and not in the configuration. Sending all of a host's requests to its own member would have been simpler,
  but that host would lose etcd with it.
- It is a unit of our own, so Debian's `etcd` service is never touched.

Idle, on a member, the service took 1.5% of a core and 17 MiB over 40 s, in a debug build. Its etcd took 4.5%, and its watches didn't grow.

## What failed

- **etcd didn't start again after it was killed.** It leaves its client socket behind, and then takes that for being in use. Every orderly test passed, and a power cut
  would have left the site without etcd. The test that kills the service found it.
- The first guard of `etcd reset` asked whether the other members had a quorum. During an election they have none, and it would have started a second etcd beside
  them. It now refuses if any of them runs at all.

## Not tried

Real systemd: the tests' stand-in reads the units, and `systemd-analyze verify` accepts them. Any etcd but 3.4.23. IPv6. More than four hosts. Real NFS for the vault.
The power cuts, the drill, moving the array and five more procedures of the guide ran once on such a site, and in CI run only on one with its own etcd.
