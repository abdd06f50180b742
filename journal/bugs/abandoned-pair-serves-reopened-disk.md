# abandoned-pair-serves-reopened-disk

**Found** by a model that read the fix of [forgotten-pair-without-array-serves-on](forgotten-pair-without-array-serves-on.md). An owner and its peer are cut off together, from the array too, and etcd is lost. After `recover --abandon-hosts` and a reopen, they still acknowledge their VM's writes, which are lost.

**Cause.** The option enters the silent hosts as forgotten, and a reopen takes a forgotten host for ended unless it answers, over the network or through the array. The two renew each other's leases.

**Open.** The script of this name shows it. No message reaches the two, so there are only two fixes. Both were weighed, and neither was built:

| Fix | Why not |
|---|---|
| The reopen demands `fence --powered-off` too | That is the same word of the operator's, given twice. The preview's manual reopens right after `--abandon-hosts`, and `recover --accept-data-loss` does both in one command |
| A pair stops when it has reached neither etcd nor the array for 12 s | It would stop guests in every outage of both, which the buffers are there to bridge |
