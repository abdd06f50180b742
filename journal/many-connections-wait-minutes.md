# A busy client's last connections wait a minute for their first writes (open)

**How it shows.** One client opens eight connections together, and writes through all to a disk whose array takes 8 MiB/s. Their first writes took 0, 2, 8, 14, 23, 36, 51 and over 57 s. Before
[first writes were queued](relay-overwrites-earlier-connection.md), none took more than 1.4 s. Nothing is lost or wrong, but a client with a time limit on requests would give up. A tester of that fix found it.

**Cause.** Each first write waits until the one before it has written 16 MiB, and that one shares the array with all that are ahead of it. So the wait grows with the square of their number.

**A fix to try.** None is known that keeps a shared relay's writes out. Programs that are [known to be no relays](second-program-closes-the-first.md) no longer wait.

**Test.** `regressions/clients/many-connections-wait-minutes`.
