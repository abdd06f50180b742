# A drain without hosts passed an old volume

**Found by** a model, as the tester `tools`.

**How it showed.** With the hosts stopped, a drain succeeded although the volume had gone back.

**Cause.** It asked only the map.

**Fix.** It confirms the folder and the samples, by the same function as a host.

**Test.** The script [drain-without-hosts-passes-old-volume](../../crates/lab/tests/regressions/proofs/drain-without-hosts-passes-old-volume).

**Cost.** Up to 64 reads for each disk.
