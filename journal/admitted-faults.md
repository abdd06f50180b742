# What became of the faults that the preview admitted

A model listed every loss, wrong answer and hole that the preview's manual (V) or journal (J) admitted. A name is a script in crates/lab/tests/known_issues, with its page in [bugs/](bugs).
The arguments under "No fix" are one model's, and a second has read and accepted them.

| Row | Fault | End | Evidence |
|---|---|---|---|
| V1 | An export steps back | Open after a rescue | export-steps-back-after-failover is fixed, and export-steps-back-after-late-rename is not |
| V2, J1 | A reopen hides lost durable writes | Open for the last 10 s | reopen-hides-lost-durable-writes is fixed, and reopen-misses-last-flushes is not |
| V3 | `recover` takes an old array | Fixed | recover-accepts-former-array. On new machines nothing is left that knows a later state |
| V4 | Old memory runs on a newer disk | Fixed | memory-snapshot-resumes-on-changed-disk. libvirt before 10.5 is untried |
| V5 | An old VM takes a new token | Fixed | old-vm-takes-new-token-by-name |
| V6, V7 | Adopted volumes are unchecked | Fixed for blocks that were read | old-adopted-volume-is-fingerprinted-as-right, bad-sector-stops-fingerprints |
| V8 | An old folder needs a deleted image | Reported now | reopen-hides-that-image-is-gone |
| V9 | A forced reset wipes a running VM | Fixed | forced-reset-wipes-paused-hosts-vm |
| V10 | A reopen erases the only copy | Fixed | reopen-erases-only-copy-from-volume |
| V11, V12 | An old etcd is believed | Fixed | revived-etcd-advises-reopen, restored-etcd-is-accepted |
| V13 | A frozen host serves old data | Fixed | frozen-host-serves-old-read |
| V14, V15 | Auto-reset under an old libvirt, or after a save | Untried as such | The head's marks replaced that logic, and P75 has lost its exception |
| V16 | A rollout resets a stopped clone | Not a bug | P76 promises it. Tried by hand |
| V17, V18 | A reader reconnects to other content | Fixed | backup-reconnects-to-later-snapshot, reader-reaches-next-vms-volume |
| V19 | A relay repeats a write | No fix | Under one token it has the same bytes as a new write |
| V20 | A handover although the source has run | Fixed | handover-overwrites-running-source |
| V21, J13 | Hosts use two copies of the array | Fixed | restart-on-copy-splits-array, unchecked-copy-stays-the-array. Two files on one failing LUN are untried |
| V22 | A running host is reported off | Fixed but for a write in flight | resumed-host-overwrites-drained-writes |
| V23 | The array lies about a flush | No fix | It answers just as an honest one does. See V2 for the report |
| V24 | Unchecked or cut content is taken | Fixed | release-copies-image-unchecked. A cut raw pipe is byte for byte a smaller disk |
| V25 | Small damage costs later batches | Fixed | small-damage-costs-later-batches |
| V26 | A power cut under overload loses over 10 s | No fix | What is only in memory goes with its holders. Durable flush slows writers instead |
| V27 to V30 | Revoked keys and expired tokens work | Fixed | forgotten-host-makes-new-certificate, revoked-key-passes-for-etcd, expired-token-joins-from-snapshot, restored-etcd-undoes-revocation |
| V31 | The socket's group reaches every disk | Not a bug | P61 promises no more. Tried by hand |
| V32 | A flood drops honest callers | Open, and untried | speaking-flood-drops-callers |
| V33 | Timing shows what others hold | No fix | Hiding it means slowing every hit, or not sharing |
| V34 | A broken host acts as any host | No fix that helps | Its root has the whole array |
| J2 | Late deletes ruin a restored folder | Fixed | late-deletes-ruin-restored-folder |
| J3 | A forgotten pair goes on serving | Fixed | forgotten-pair-serves-reopened-disk |
| J4 | A reopen mixes two moments | Fixed | reopen-mixes-moments-of-adopted-disk |
| J5 | An export passes an old folder | Fixed | export-from-array-passes-old-folder |
| J6 | A reopen doesn't count a lost batch | Fixed | advised-reopen-shows-no-damage |
| J7 | A delete without etcd takes a running disk | Fixed | delete-without-etcd-takes-running-disk |
| J8 | A damaged rescue is preferred | Fixed | damaged-rescue-beats-sound-one |
| J9 | An idle volume has no lock | Fixed while its daemon runs | idle-vms-volume-has-no-lock |
| J10 | A cut copy of an old linked clone is adopted | No fix | It is byte for byte a sound disk |
| J11 | A guest's header steers an import | Fixed | guests-header-steers-import |
| J12, J17 | LUNs that hide a cache, sandboxes, and hosts whose names have one hash | Untried | |
| J14, J16, J18 | A repeated image delete, gaps in `status`, and trimmed secrets | Tried by hand, with no loss or leak | They have no script |
| J15 | Pruned names are given again | Fixed | old-array-frees-pruned-names |
