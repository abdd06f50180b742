# Forwarded reads starved behind later ones

**How it showed.** Sixteen clients on another host than the disk's owner kept 2 MiB each in flight to an array of 16 MiB/s. Nothing had failed. The median read took 2 s as before, but the longest took 12.6 s,
against 3.3. No answer was wrong. A tester of [the limit on forwarded reads](forwarded-reads-outgrow-memory.md) found it, and it was new with that fix.

**Cause.** An owner dropped a read while it held 16 MiB. Its host repeats it only every 500 ms, and a client that has just been answered takes the room at once. So the wait was a matter of chance, with no bound.

**Fix** (R30). Up to 1,024 reads beyond the limit wait for their turn on the owner, in order. They hold no data until then.

**Test.** `regressions/clients/forwarded-read-starves`.

**Cost.** After a hang, up to 1,024 reads whose clients have gone are carried out ahead of later forwarded ones.
