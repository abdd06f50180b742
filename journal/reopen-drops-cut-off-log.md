# Reopen dropped the log of hosts that were frozen or cut off

**How it showed.** A disk's owner and peer answered no packet for a while. `disk reopen` gave their acknowledged writes up, and no host had crashed.

**Cause.** A host that was out of etcd and didn't take the command's call counted as gone.

**Fix** (R28, `commands/roll_call.rs`). Silence shows nothing. A holder is gone if a later daemon has its name, its machine refuses the call, the fence agent reports it off, or the operator
has run `blockpool fence` or `forget`. The fence now leaves a mark in the host's entry, which the host clears if it joins again. That it has no session left would not do, since a live host gives sessions up too.

**Test.** The known issues' script `reopen-drops-cut-off-log`. The guide's power cuts cover the fence before and after a first reopen.

**Cost.** A peer that stays off needs `blockpool fence` too, and not only an owner, unless the command's machine has the fence agent.

**Left.** A refused call proved to be [no better than silence](reopen-believes-firewall.md).
