# attach-after-crash-fails-on-busy-array

**Found** by a model that tested the overload.

**How it showed.** A host died while each request to the array took 1.2 s. Its VMs could not be started on another host: the attach gave up after 60 s.

**Cause.** The attach told the holders only after its first look, which takes several requests. The dead host's peer had begun its own takeover by then, and renamed first. The command's 60 s counted from its start.

**Fix.** If the look takes over 250 ms, the attach's host tells the holders that etcd names. A peer yields to a taker that holds no log, for up to 20 s, also midway. The command's 60 s count from the last of three steps that the takeover has reached. The attaches now take 30 s. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** One more read of etcd on a slow array. If the attach's host then hangs, the peer's takeover comes up to 20 s later. An attach that keeps making progress can take three minutes.

**Test.** `a_dead_owners_peer_leaves_its_disk_…` in `disk/tests/hosts/overload.rs`, and the script of this name.
