# repeated-growth-makes-desktops-of-old-image

**Found** by a model that tested the operator's tools. A growth was killed, the set was rolled back, and the repeated growth published some desktops of the bad image.

**Cause.** A half-made clone that has its manifest is published, whatever its image. The rollback had passed over it, since it was no disk yet.

**Fix.** The growth resets those that it has just published to the set's image. In a persistent set it does so unless they have been written. Clearing them instead would be wrong, since such a disk may be in use if etcd has gone back.

**Test.** The script of this name, and `a_repeated_growth_gives_half_made_desktops_the_present_image`.

**Cost.** None. If the repeated growth is killed between the two steps, `desktops list` shows those desktops as behind or kept.
