# A flood of calls that speak pushed honest callers out (partly open)

**How it showed.** Strangers at 600 addresses each sent one byte. An honest request that took as long as their calls was hung up on.

**Cause.** A listener has 512 places. Among callers that had all spoken and were all from different machines, the oldest gave way.

**Fix** (R30). A listener remembers the machines that have completed an exchange, which on the hosts' port takes a certificate. While most callers are from other machines, only those give way.

**Test.** `regressions/clients/wide-flood-drops-known-callers`.

**Cost.** Up to 65,536 addresses for each listener.

**What is left** (`known_issues/speaking-flood-drops-callers`, which is expected to fail). A flood from the caller's own machine, or a wide one before that machine's first call to this daemon.
Until it has finished, the honest call is then just like those of the flood, so whatever rule bounds their number can drop it. On a port that asks for no certificate, a stranger can also become known by completing a call.

## The knock

On the hosts' port the honest call now differs from its first message on. Hosts and operators put 32 bytes into their TLS hello, as its application protocol, and derive those from the root certificate, which no handshake sends.
The acceptor peeks at them, and spares those who have knocked while they are fewer than the others. `floods.rs` holds an operator's handshake open through 600 calls that speak from its own machine.

| Not chosen | Why |
|---|---|
| More places | It would pass the script, whose flood has 600 calls, and a longer flood would do the same harm |
| Whoever has sent the least gives way | The same: the flood would send more |
| A random caller gives way | A slow caller gets a chance, but a quick one loses its certainty |
| A knock that changes with the time | It would stop replays, but clocks needn't agree (P21) |

The script stays open. It uses the metrics page, whose callers are not ours to change, and neither are NBD's.
