# Silent connections locked out the operator and other hosts

**How it showed.** A stranger kept 10,000 connections open to each host's port, and sent nothing. `status` reached no host, a drain didn't end, and a restarted peer couldn't be linked to.

**Cause.** Each of the 512 places was held for at least 0.5 s, so the daemon accepted about 1,000 calls a second. The kernel's backlog of 4,096 then took longer to pass than honest callers wait, or dropped them.

**Fix** (R30). The first caller that has to give way shows that there is a flood. From then on a TCP listener accepts without pause. The one who gives way is the oldest that looks like the flood: from
the busiest machine, if that has over 64 places, and silent, if most are. Going by the address alone would not stop a user of the operator's own machine, or a stranger with many addresses.
An honest crowd is treated as before.

**Tests.** `floods::silent_strangers_who_always_call_again_do_not_keep_the_operator_out`, whose strangers have the operator's address, and the unit test in `acceptor.rs`.

**Cost.** A flood now takes as much of its listener's thread as it can fill. The 5 s for a handshake on the host's port include the wait for its first byte.

**What is left.** [A flood that speaks](speaking-flood-drops-callers.md). Calls that come faster than the daemon
accepts them still fill the backlog.
