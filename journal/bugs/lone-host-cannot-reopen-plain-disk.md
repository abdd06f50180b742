# lone-host-cannot-reopen-plain-disk

**Found** by a model, as tester plain. With only one host running, the reopen of a plain disk whose folder had gone back never ended.

**Cause.** The reopen makes a log that takes the given-up writes off the volume. Any log needed N peers or a rescue, and this one has no holder that could rescue it.

**Fix.** That log needs no peer, since it changes nothing of the disk and another reopen would make it again. Its head becomes a lone one (S15) only once it is logged, or a taker would drop it.

**Test.** The script of this name.

**Cost.** If that host crashes before it has logged this, the disk needs a second reopen.
