# Old adopted volume is fingerprinted as right

**Found by** a model, as tester `plain`.

**How it showed.** An adopted volume went back before it had fingerprints. A guest that had read new data then read old data, and `disk check` called the disk sound.

**Cause.** The job took whatever it found, and a later read replaced the fingerprint that the owner remembered.

**Fix.** What the owner has served is the disk's content. Later reads must match it, and it goes into the map, so the check shows the volume as damaged.

**Cost.** None is known. Blocks that this owner has not served, or has forgotten, still have nothing to be compared with. Only reading the whole volume at its adoption would close that gap.

**Test.** `regressions/fingerprints/old-adopted-volume-is-fingerprinted-as-right`.
