# An image that an earlier version had left without a digest was served unchecked

**How it showed.** A clone read a megabyte that had been written to its image's file. An earlier version had adopted the image with `--no-index`. An image is in the same state
if it loses its index, its manifest and etcd together, and an earlier version wrote its clones' manifests.

**Found by** the author of [the fix for new images](unindexed-image-changes.md), as what it left.

**Cause.** Hosts and commands took no digest to mean no check.

| Option | Why not |
|---|---|
| `upgrade`, `recover` and `disk clone` index such an image | A cluster that keeps its etcd runs none of them. And an image that has changed already would get the digest of its wrong content, after which the right one is refused for good |
| Hosts index it in the background | The same, and it is served unchecked meanwhile |
| **Refuse it until the operator has indexed it** | Chosen |

**Fix** (R13). On files and LUNs, a host refuses a client of such an image or of its clones. `disk clone`, and a restore or a release that would copy from it, refuse too. Each names `image index`,
and so does `status`. That command now also takes an image that has lost its name, and gives the digest to its clones' records and manifests.

**Test.** `regressions/stored/older-image-is-unchecked`. In `lost-manifest-loses-digest`, the image whose digest is nowhere must now be refused, and be served once it is indexed.
The test of a reader from before the index has moved to the stand-in array, where there can still be one.

**Cost.** Such an image's clones are out of service until it has been read through once. On a mount, the lab's `--index none` makes an index that describes no page.

**What no fix can do.** A change from before the image is indexed can't be shown. Take one image that held A and was changed to B, and another that held B from the start. With no digest and no index,
all that blockpool keeps of the two is the same, and a linked clone has no copy of those blocks. So whatever accepts the second accepts the first. That is why it takes the operator's word.
