# A drain succeeded and left a disk dirty whose client has ended

**How it showed.** Of two hosts, the peer dies while a write waits for it. The client says goodbye without waiting for the answer, and ends. `drain` succeeds at once, and the disk stays `dirty`. After a restart of the hosts it
waits for `disk reopen --accept-data-loss`. If the peer comes back instead, the ended client's write changes the volume after that drain. The same two things (dirty, and a later change) happen if a client over TCP is killed amid a
write of 16 MiB. `disk list` shows one client meanwhile. Nothing acknowledged is lost. Found by a tester of [the earlier fix](drained-disk-stays-dirty.md).

**Promise.** P36.

**Cause.** `Drain::result` waits for a clean record only with no client. A connection that has said goodbye is owed its writes, and stays until they are done. One over TCP isn't read while its writes lack room, so its hang-up doesn't show.

**Fix** (`commands/backlogs.rs`, `Connection::backlog`). A host's status lists its *backlogs*: the connections with requests that wait, and whose clients have gone or may have. `blockpool drain` drains as before, and then
asks every member, since such a connection need not be on the owner. It waits for the backlogs that it finds then, says which after 2 s, and drains their disks again. It also drains again each disk that is dirty with no client,
since a backlog may have ended just before it asked. The log is unchanged, and no write is given up.

A connection over TCP counts while it has writes and isn't being read. It stops counting once its client has acknowledged a later reply. On a slow array a busy guest [can still prolong a drain](drain-repeats-for-tcp-guests.md).

**Tests.** `regressions/without_etcd/drain-passes-departed-client`, and `drain-awaits-departed-clients`, in which the peer comes back. That also has a first write, killed clients, and guests that still run.

**Cost.** Each drain asks all members for their status, which takes 2 s if one is silent, and reads the records of unused disks again. The status has a new field, and a daemon that lacks it isn't waited for.
A drain waits for as long as those writes do, which without a peer is until one comes or the daemon is stopped. What was acknowledged is on the volume before that. A live guest over TCP whose writes are stuck
looks like a dead one, so the drain waits for it too. If a drained disk's owner dies while others still drain, the drain now asks for its fence.

**Limits.** A relay that stays connected is a client, whatever has become of its VM. So is a client over TCP whose machine has vanished and that has no write waiting. A member that doesn't answer the drain's
question within 2 s is asked again only if it owns a dirty disk, so a first write that was left on another such host isn't waited for. The guide's check that all disks are `clean` shows a disk that one of these has left dirty.

## With attachments

Attachments replaced the backlogs: a detach ends whatever a client has left. That brought the bug back for a disk that is drained before it is detached (`regressions/operating/drain-passes-attached-client`).
The drain leaves a disk open if its attachment has a connection, and the disk couldn't tell a running VM's connection from one that only waits for its last requests.

| Option | Verdict |
|---|---|
| Drop such a connection | NBD demands that the requests before a goodbye are carried out |
| Have the command ask every host again, as above | Two seconds for a silent host, on every drain |
| **Tell the disk (`Input::Depart`)** | One fact, which the daemon already had |

The owner's drain now waits for that connection, and then closes the disk. If the writes still wait after about 12 s, the command fails, and says that a detach gives them up.
A client over TCP that is killed while its connection isn't being read still counts as a VM until its hang-up shows.
