# renumbered-replacement-keeps-dead-member

**Found** by a model, as tester admin. A dead member's host is forgotten with --keep-certificate, and its replacement joins at another address. `join` reports three members, but one is dead, and the advised `forget` is refused.

**Cause,** at 3bd29fad. `join` looked only at the hosts' entries, and not at etcd's members.

**Fix.** A machine that takes a forgotten host's name removes that host's member.

**Test.** The script `renumbered-replacement-keeps-dead-member`.

**Cost.** None.
