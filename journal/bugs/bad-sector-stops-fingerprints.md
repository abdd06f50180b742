# Bad sector stops fingerprints

**Found by** a model, as tester `plain`.

**How it showed.** One unreadable sector kept a whole adopted volume from getting fingerprints, and later damage was served.

**Cause.** The job failed at its first bad block, and began again.

**Fix.** The map lists the block as `Unchecked`, and the job goes on. A block counts as bad after five failed tries, each followed by a good read of another block, so an outage marks nothing.
Calling it damaged would have needed no new entry, but would lose the data of a sector that comes back.

**Cost.** A new kind of entry in the map. Such a block stays unchecked until it is written, and `disk check` counts it. A restore or a reopen takes it as it finds it.

**Test.** `regressions/fingerprints/bad-sector-stops-fingerprints`, and `the_rest_of_an_adopted_volume_gets_fingerprints_despite_a_bad_sector`.
