# Release reads holes between blocks

**Found by** a model, as tester `plain`.

**How it showed.** The release of a thin disk with 18 MiB scattered over 256 GiB had no end in a minute.

**Cause.** The check asked for the end of a hole only in runs of over 64 MiB.

**Fix.** It joins runs of zeros, and asks for each that is longer than one read. That alone still took over a minute, since the kernel lets one search of a file run at a time. So a search is now one seek in place of two, and a short read has none.

**Cost.** One more request for each such run.

**Test.** `regressions/fingerprints/release-reads-holes-between-blocks`.
