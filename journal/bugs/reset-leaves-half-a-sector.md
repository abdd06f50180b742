# A reset gave a disk a size that ends inside a sector

**Found** by a model, as tester operator. After a rollout to a larger image of an odd size, a guest couldn't write its last sector.

**Cause.** Cloning and growing round the size up. A reset didn't.

**Fix.** It rounds up too. A disk that has such a size already gets a whole one at its next reset or growth.

**Test.** The script `reset-leaves-half-a-sector`.

**Cost.** None.
