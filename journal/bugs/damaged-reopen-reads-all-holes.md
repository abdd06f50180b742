# Damaged reopen reads all holes

**Found by** a model, as tester `plain`.

**How it showed.** The reopen of a thin 1 TiB disk with an old folder had no end in two minutes.

**Cause.** Hosts had no way to ask where a hole ends.

**Fix.** `ArrayOp::FindData`, which the check and the search for given-up writes use.

**Cost.** None is known. On NFS 3 and on LUNs everything is still read, and so is an adopted volume that is being fingerprinted.

**Test.** `regressions/fingerprints/damaged-reopen-reads-all-holes`.
