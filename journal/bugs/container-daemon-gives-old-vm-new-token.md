# container-daemon-gives-old-vm-new-token

**Found** by a model, as a tester. A daemon runs in a container with process numbers of its own, and a VM on `DISK@NAME` is started twice on that host. The old copy reconnects with the new one's token, and both write.
operations.md says that a process which reconnects gets no other token (P115), and allows for a daemon in a container.

**Cause.** `State::enter` in daemon/src/users/mod.rs compares tokens only for a process that it can see.

**Fix.** `SO_PEERPIDFD` gives a handle on a peer in any namespace, and its inode stands for that process until the next boot. The note has that, and is kept after its token has ended.

**Test.** The script of this name.

**Cost.** Such a daemon can't see a process end. So one that ends while it is cut off leaves a small file in /run, until the next boot or plug.

**Left.** Before Linux 6.9 all such handles have one inode, and the bug remains. Refusing `DISK@NAME` there would stop every VM of such a host.
