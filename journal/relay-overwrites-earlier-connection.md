# Behind a relay, a killed VM overwrote a successor that had connected earlier

**How it showed.** A successor connected through a relay and stayed idle. Another VM's writes through that relay then waited for a paused peer, and it was killed. The successor's acknowledged and flushed
write read back as the dead one's data (P16, P4). The relay was not paused. It also showed if the successor connected while the dying VM's first write waited with an empty socket, and the flood followed.
A tester of [the fix for a goodbye](relay-behind-goodbye-overwrites.md) found both.

**Cause.** A connection chose whom to wait for at its handshake. One that fell behind later was not waited for.

**Fix** (R10). It chooses at its first write, which is the moment that P16 speaks of. First writes also go in the order of their coming, whatever they wait for, which replaces the list of waits that counted.
Whether bytes are stuck in a socket is asked once, when its first write is let go.

**Test.** `regressions/clients/relay-overwrites-earlier-connection`. In `daemon/clients/tests.rs`, `a_first_write_waits_for_an_earlier_one_…`, and `a_first_write_waits_only_for_…`, which had demanded that a connection
opened together with the busy one doesn't wait.

**Cost.** Connections that a client opens together now wait for each other too. Each one's first write waits while another's writes lack room: until that has been idle for 1 s, or has written 16 MiB.
