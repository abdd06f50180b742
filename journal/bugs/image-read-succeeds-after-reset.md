# A read of a clone's image succeeded after a reset

- **Found by** a model that tested the reads.
- **How it showed.** On a host that trusts its clock, a read that waited for the image across a reset gave the former image's bytes.
- **Cause.** That shortcut passed the pool's answer straight to the client.
- **Fix.** The answer is given only if the connection still has its premise and its token.
- **Test.** `crates/lab/tests/regressions/stale_connections/image-read-succeeds-after-reset`.
- **Cost.** Two look-ups in memory for each such read.
