# drain-takes-disk-from-answering-owner

**Found** by the script drain-hangs-up-on-new-writer, which once gave a new writer EIO on a very busy machine. No log of that run was kept, so that this was its cause is an inference.

**Cause.** `check_not_served_elsewhere` took an owner's `NotHere` for silence. But an owner also says that in the middle of its own takeover, as at an attach. The command then took the disk, and the owner hung up on writes that were in doubt.
The first guess, a wrongly broken premise (D16), doesn't fit: that disk's size and content never change, and `check_size` gets no description only of a deleted disk.

**Fix.** The command tells the owner the head, waits 250 ms, looks and asks again, four times in all. An owner that is silent for 750 ms, or whose takeover lasts that long, still loses the disk, and a client that doesn't reconnect then gets EIO.

**Test.** `a_drain_leaves_the_disk_to_an_owner_that_is_changing_its_head` in crates/disk/tests/hosts.

**Cost.** A command waits 750 ms longer, and a drain twice that, for an owner that answers and stays sealed.
