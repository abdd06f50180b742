# moved-stuck-disk-stops-neighbours

**Found** by a model, as tester core. A disk whose folder takes no writes gets a fresh buffer with each move. After three moves its log stops the writes of healthy disks.

**Cause,** at f518cb3a. An inherited log counts only against the ceiling (`Memory` in crates/disk/src/policy/memory.rs).
`Admission::admit` in admission.rs means to let such a disk write "only as fast as is logged". But it caps its fullness below `STOP`, and goes by the whole host's pace, although this disk logs nothing.
At the ceiling, `admit` refuses every disk, light ones too.

**Open,** and untried. The script of this name shows it.
