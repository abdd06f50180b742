# A repair of an index made a changed image the right one

**How it showed.** `image index` repairs an image's index. Something writes to the image between the command's two readings, each of which takes minutes for a large image. The command succeeds, `status` is healthy, and the image's clones
are served the changed bytes. The old digest is gone from etcd and from the image's newest manifest, so the right content now counts as changed. If the change comes before the command, that refuses. Found by a tester of the operator's tools.

**Promise.** P19 and P6. The guide says that a repair "refuses if it has changed".

**Cause.** `index_image` checks the first reading against the digest, and records the digest of the second without comparing the two. One wrong read by the array would do the same.

**Fix.** The command fails if the image has a digest and the new one differs, so the old digest stays.

**Cost.** The second reading has by then overwritten blocks of the index. Reads that need those wait until the image is put right and the command is repeated.

**Test.** `regressions/names/repair-blesses-changed-image`.
