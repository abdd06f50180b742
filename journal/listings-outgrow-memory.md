# Lists of exports took the daemon past its memory

**How it showed.** 500 callers sent `NBD_OPT_LIST` to a host with 2,000 exports, and didn't read the answer. A daemon of 16 MiB took 79, where 64 are allowed.

**Cause.** Each handshake fetched every name from etcd, and held the whole answer until it was sent.

**Fix** (R30). A handshake fetches 32 names at a time, and sends them before it fetches more. Eight may be fetching at once.

**Test.** `regressions/clients/listings-outgrow-memory`, in which an honest caller must also get the whole list.

**Cost.** A listing takes one request to etcd for each 32 names, and is no longer of one instant.
