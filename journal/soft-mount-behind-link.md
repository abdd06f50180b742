# A host wrote through a link to a `soft` mount

**How it showed.** A disk was a link to another mount, which one host had mounted `soft`. That host's write failed, and landed later on drained data.

**Cause.** Only the machine that adopted the volume looked at how it was mounted.

**Fix.** Each host makes the adoption's checks when it opens a volume that is not linked into the folder (`why_unfenceable`). It reads such a volume, and refuses each
write with the reason (R31). That includes the other check, for a file whose writes would outlive the lock that proves them over.

**Test.** The scene `a_host_writes_nothing_through_a_link_to_what_it_has_mounted_soft`. The other check has a test only for an adoption.

**Cost.** A reading of the mount table at each opening of such a volume. The disk is served and logged on that host, and drains once the mount is `hard`.
