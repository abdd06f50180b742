# handshakes-use-the-slow-curve

**Found** by a model, in a profile of `interrupted_commands`, where P-384 took a quarter of all samples.

**Cause.** Hosts listed X25519 first, and P-384 last. But rustls 0.23.49's server goes by a ranking of its own, in which P-384 comes first. So each call to a host was asked to say hello again, and both ends then used ring's slow code for that curve.

**Fix.** A caller of a host offers only X25519, which every release accepts. Servers accept what they did, since NBD clients are other people's programs.

**Test.** `a_handshake_between_hosts_takes_one_round_trip_and_the_fast_curve`. The earlier change of the list's order had no test, which is how it could do nothing unnoticed.
