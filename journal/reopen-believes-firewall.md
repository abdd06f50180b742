# Reopen took a firewall's refusal for a daemon that had ended

**How it showed.** A disk's owner and peer were paused and out of etcd, behind a firewall that rejects calls. `disk reopen` gave their acknowledged writes up, and no host had crashed.

**Found by** the author of [the fix for silent hosts](reopen-drops-cut-off-log.md), who listed it as what that left.

**Cause.** A refused call counted as proof that the daemon had ended. A firewall sends the same packet.

**Fix** (R28, `commands/roll_call.rs`). A refusal shows no more than silence. A holder is gone if a later daemon has its name, or the fence agent or the operator says so. It is also gone if its
address belongs to the command's own machine, and the command can bind its port. No firewall can fake that.
A review of this fix saw that a port forward can: the daemon runs elsewhere, and the forward is down. So a host's entry in etcd now says if its daemon doesn't listen at its advertised address, and then a free port shows nothing.

| Option | Why not |
|---|---|
| Believe a refusal if the host's sessions are marked as fenced | A live host gives sessions up too, and a peer may have none |
| Wait for longer | A firewall may stay for any time |

**Tests.** The known issues' script `reopen-believes-firewall`, `only_an_address_of_this_machine_where_nothing_listens…` and `an_advertised_address_is_forwarded…`. The check's episode `host_stays_off` now repeats the reopen after the
fence, as the guide says. On a mount it first forgets the host and reopens, so that there still is a reopened disk that must wait for the fence. A lab's host that is off refuses calls, which a real one doesn't.

**Cost.** If a holder's machine is on and its daemon stays ended, reopen refuses until that daemon is started again or fenced, or until it is run on that machine. A machine that is off needed the fence before.
A host's entry has one more optional field, which an entry of 0.1.0 lacks even if its address is forwarded.
