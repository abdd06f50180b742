# abandoned-pair-serves-reopened-disk

**Found** by a model that read the fix of [forgotten-pair-without-array-serves-on](forgotten-pair-without-array-serves-on.md). An owner and its peer are cut off together, from the array too, and etcd is lost. After `recover --abandon-hosts` and a reopen, they still acknowledge their VM's writes, which are lost.

**Cause.** The option enters the silent hosts as forgotten, and a reopen takes a forgotten host for ended unless it answers, over the network or through the array. The two renew each other's leases.

**Fix.** No message reaches the two, so either they stop by themselves or the reopen waits.

| Option | Verdict |
|---|---|
| A pair stops when it has reached neither etcd nor the array for 12 s | It would stop guests in every outage of both, which the buffers are there to bridge |
| **The reopen waits until one of the two is known to be off** | Chosen. At first this was turned down as the same word given twice. But the option is said of all silent hosts at once, and is the only way to free their names. A fence is said of one machine, and an agent can check it |

A delete made the same mistake, and has the same rule. If a new machine has taken a holder's name at another address, `fence` of that name now covers the old daemon too. Otherwise nothing could end the refusal.

**Tests.** The script of this name, and replaced-pair-is-taken-for-off. Both failed before, and both go on to the fence and the reopen.

**Cost.** After the loss of a site without a fence agent, the fences come before the reopen, and layered disks need them too. The changelog has that step. A false `fence --powered-off` still loses those writes.
