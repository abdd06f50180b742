# stop-without-inodes-never-ends

Found by a model that followed up the testers' leads.

**How it showed.** On an array with free bytes and no inodes, a shutdown saved the last writes of 16 disks of 40, and never ended.

**Cause.** Each of the reserve's files gives one inode, and it grew only when bytes ran short.

**Fix.** Once fewer than 32,768 inodes are free, the reserve gains 4,096 empty files, or a sixteenth of all inodes. They are spent first when only inodes are short.

**Test.** `crates/lab/tests/regressions/late_writes/stop-without-inodes-never-ends`.

**Cost.** Those inodes, and a longer listing at each look. 0.4.0 ignores the files. As with bytes, a program that takes all that is left within 10 s comes before them.
