# moved-stuck-disk-stops-neighbours

**Found by** a model, as the tester `core`. A disk whose folder took no writes grew from 15 to 50 MB of log in three moves, and then stopped its host's other disks.

**Cause.** A disk with a large inherited log was slowed to its host's pace of logging, and never stopped, although it logged nothing itself.

**Fix.** A disk's whole log, inherited or not, goes past the limit for own logs only while it leaves as much memory as it takes. One that arrives larger stops at the size that it came with.
A first try stopped at that limit itself. An older test showed that a guest from a larger host then got no answer to its first write.

**Test.** The script moved-stuck-disk-stops-neighbours.

**Cost.** A guest that brings a log of over 40% of its new host's memory waits for one batch before its first write.
