# Idle disks' garbage keeps the array full

**Found by** a model, as tester `flakes`.

**How it showed.** A closed disk of 8 MiB kept 66 MiB of an array of 86 MiB, and another disk could not be drained.

**Cause.** A disk gave up its slack only when its own batch was refused.

**Fix.** Each host's sweeper asks for the free room every 10 s. Below 1 GiB, and below half of the array, it sends `MakeRoom` to the disks that it owns. The first host of a cell also sends it to the closed ones, which are cleaned without being opened.
A disk that can have no such garbage keeps its head. Cleaning also stays due while the last segment of an earlier epoch could not be touched.

**Cost.** One op in 10 s for each host. On a nearly full array, two looks at each closed disk and the cleaning itself. Disks are taken in a random order, and not by their garbage.

**Test.** `regressions/lone_bugs/idle-disks-garbage-keeps-array-full`, and `an_idle_disk_gives_up_its_slack_…` in `crates/disk/tests/hosts/full.rs`.
