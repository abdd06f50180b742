# Odd resize stops luns write back

**Found by** a model, as tester `plain`.

**How it showed.** A disk that ended inside a 4 KiB sector of its LUN could not be drained after a write to its end.

**Cause.** Its last bytes were written with direct I/O, which takes only whole sectors.

**Fix.** The write is filled up with what the LUN has after the disk's end. Unlike rounding the size, that also mends the disks that exist.

**Cost.** One read for each write to such a last block.

**Test.** `regressions/lone_bugs/odd-resize-stops-luns-write-back`.
