# Fuzzing the messages between hosts

Random bytes test the decoder, but never name a live disk in its current epoch, so they never get past a handler's first line.
Building messages from a grammar would have to be kept in step with the protocol. Instead `host_messages` runs the simulator,
and delivers a damaged copy of a real message just before the original: a byte changed, or a number replaced by an extreme.
Hosts that lie can break the promises, so only panics, hangs and allocation count.

In its first minute under libFuzzer it found one panic, which 200 seeded scripts had missed: a sealed page with a watermark from
the future made the new owner's log ignore its own writes. Fixed in `57ec7c9`. Another 8,000 inputs at `bf465db` found one fault
of the simulator's own, and none of a host. That is little: an input takes about a tenth of a second.

The other targets found nothing: 1.9 million inputs for the NBD server, 2.6 million for the client, 19 million for the decoder
and 146,000 for the bitmap.
