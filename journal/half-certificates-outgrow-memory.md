# Strangers' half certificates took the daemon past its memory

**How it showed.** A host of 64 MiB had a full cache, and took 89. On its port and on NBD's, 1,010 callers each sent a valid hello and half a long certificate. The daemon peaked at 113 to 121 MiB, where P55 allows 112.
A tester of [the fix for long hellos](long-hellos-outgrow-memory.md) found it. All figures are of the debug profile.

**Cause.** Each caller took about 26 KiB. rustls keeps its hello and what has come of its certificate, in buffers that grow by doubling. And each NBD handshake had 16 KiB of room for opening an export, even if its client never asked.

**Fix** (R30). That room is taken only while an option is being answered (`Handshake::negotiate`). A TLS handshake needs one of the 32 places after 4 KiB, and not 8.

| | Peak in the test |
|---|---|
| Before | 115 MiB |
| With the first change | 110 |
| With both | 104 to 107 in 16 runs of 18, and 109 and 111 |

**Cost.** An allocation for each NBD option. A caller whose hellos and certificates come to 4 to 8 KiB now has 3 s for the rest, and waits for its turn during a flood of long handshakes, up to 46 s of NBD's 60 in a tester's runs. A post-quantum hello is about 2 KiB,
and blockpool's certificates are under 1.

**Test.** `regressions/clients/half-certificates-outgrow-memory`. The flood may add 23 MiB to the peak. It added 26 to 28, and now adds 16 to 19, and 18 to 19 in a reviewer's ten runs. The test doesn't check P55's 112 itself.

**What is left.** The slack is usually 6 MiB. But the peak before the flood varies, from 87 to 94, so the worst of both would be 1 MiB over. Only fewer handshakes at once would save much more, and honest callers would then give way sooner.
