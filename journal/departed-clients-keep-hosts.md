# A client that had gone kept its host from ending

**How it showed.** The check's `shutdown_amid_moves`: etcd died amid moves, all guests hung up, and all hosts got SIGTERM. No daemon saved its logs or ended, and the power cut 20 s later lost 51 acknowledged
writes of three disks. Two hosts still counted a client.

**Cause.** A connection outlives its client while it has requests that wait for room, or that came before a goodbye. Those waited for a takeover, and so for etcd. A host with a client saves nothing, and nor do its peers (R29).

**Fix.** A host that is leaving closes such a connection one or two seconds after its client has hung up. Nobody can have heard that those requests were done.

**Test.** `guests_that_have_gone_while_their_writes_waited_for_etcd_keep_no_host`, in `end_to_end/departures.rs`.

**Cost.** A client that says goodbye and hangs up without waiting for its writes may not have them made, if its host is leaving.

## A guest that stays connected

**How it showed.** The same episode, with seed 401, lost 34 acknowledged writes (P43). A guest had escaped its host's shutdown by moving.

**Cause.** A guest that is still connected keeps its host and that host's peers, even if it can't be served. They saved only as they ended, so a power cut lost the unlogged writes of disks that were moving, and the other disks needed a reopen.

**Fix** (R29). After 5 s without etcd, a leaving host that has to stay posts the logs that serve nobody. A posted log stands in for its host, so it must never change, and the host closes it first.
That matters for a new owner whose last swap got no answer: the record may rely on its log alone, and it would go on to acknowledge writes once etcd is back. It now takes the disk over from itself first.
A peer whose closed mirror is still in use takes the disk over too, since the owner may find no other peer. To close only the clients that can't be served would not have done, since one that is served keeps the host too.

**Tests.** In `corners/shutdown.rs`: `a_shutdown_keeps_the_writes_of_a_moving_disk_whose_guest_stays_connected`, `a_guest_that_stays_connected_makes_no_other_disk_wait_for_a_reopen`, `no_write_is_lost_that_follows_the_posting_of_logs`
and `a_peer_that_has_posted_its_mirror_…`. With real daemons, `a_host_that_a_guest_keeps_saves_the_writes_of_a_dead_owner`. The first used to give up every log, the parting logs too, which `disk reopen` never does.
It now reopens only a disk that waits, and also crashes each host.

**Cost.** One more takeover if etcd comes back. If an owner is cut off from a leaving peer, or paused, for 5 s while etcd is down, its reads and writes [wait for etcd](paused-owner-waits-for-etcd.md), as they would if that peer had ended.
A disk whose guest is still served when the power goes has had a power cut like any other, and waits for a reopen. So does one whose guest has left [a write that can't commit](idle-disk-needs-reopen.md).

See also [the second cause](owners-wait-for-each-other.md).
