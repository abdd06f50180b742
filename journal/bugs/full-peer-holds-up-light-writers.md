# full-peer-holds-up-light-writers

Found by a model that tested the overload.

**How it showed.** With racks of unequal size, guests that wrote 40 KiB a second stalled for 6 s at a time.

**Cause.** Only the owner's own buffers slowed heavy writers gradually. A peer that filled first stopped everybody by credit.

**Fix.** Fullness is also the share that a host's logs have of themselves and the room that is left, here or on the disk's fullest peer. That needs no new message, since peers tell their room already.

**Test.** `crates/lab/tests/regressions/memory/full-peer-holds-up-light-writers`, and `backlogs::a_full_peer_slows_only_the_heavy_writers` in `crates/disk/tests/hosts`.

**Cost.** Heavy writers are slowed before a peer is quite full, so a little less of its room is used.
