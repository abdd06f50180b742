# forgotten-pair-without-array-serves-on

**Found** by a model that read the fix of [forgotten-pair-serves-reopened-disk](forgotten-pair-serves-reopened-disk.md). An owner and its peer were cut off together, from the array too, and forgotten. After a reopen elsewhere they served old content and acknowledged writes.

**Cause.** A reopen took a forgotten host for gone unless it answered through the array. But `forget` only says that a host won't join again, and not that it is off.

**Fix.** While no holder of a disk answers, `forget` refuses each of them until it is known to have ended: by its own machine, the fence agent, or `fence --powered-off`.
`recover --abandon-hosts` is still taken as that word.

**Test.** The script of this name.

**Cost.** One more command for the operator in that case.
