# A bad sector stranded an upgraded site

**Found by** a model, as the tester `tools`.

**How it showed.** The upgrade failed after it had locked 0.2.0 out, so neither version served any disk.

**Cause.** The conversion was the first to read a clone's blocks.

**Fix.** The examination reads all that the conversion will. Making every draft first was rejected, since that needs room for all clones at once. A sector that fails between the two readings must still be overwritten by hand.

**Test.** `upgrading::refusals::a_bad_sector_is_found_before_anything_is_changed`, and the script [bad-sector-strands-upgraded-site](../../crates/lab/tests/regressions/proofs/bad-sector-strands-upgraded-site), which needs the programs of 0.2.0.

**Cost.** What is copied is read twice, while the site is down. Not measured.
