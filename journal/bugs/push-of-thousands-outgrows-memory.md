# push-of-thousands-outgrows-memory

Found by a model that tested large sizes.

**How it showed.** A push of 6,000 desktops took daemons of 64 MiB to 165 MiB.

**Cause.** A host kept 20 KiB for 30 s for each disk that a command had touched.

**Fix.** Once its disks take a 128th of its memory, or 4 MiB, a host forgets an unused one after a second. A debug build's peak fell to 128 MiB, from 95 before the push. That is just the manual's 64 MiB on top, and still more than P55's 48.

**Test.** `crates/lab/tests/regressions/memory/push-of-thousands-outgrows-memory`, and `memory::a_host_remembers_few_of_a_crowd_of_unused_disks` in `crates/disk/tests/hosts`.

**Cost.** In such a crowd, a later command reads the head again.
