# What became of the faults that the preview admitted

A model listed every loss, wrong answer and hole that the preview's manual (V) or journal (J) admitted. A name is a script in crates/lab/tests/known_issues, with its page in [bugs/](bugs).
The arguments under "No fix" are one model's, and a second has read and accepted them.

| Row | Fault | End | Evidence |
|---|---|---|---|
| V1 | An export steps back | Fixed in part | export-steps-back-after-failover and export-steps-back-after-late-rename are fixed. See export-steps-back-from-stopped-peer |
| V2, J1 | A reopen hides lost durable writes | Fixed in part | reopen-hides-lost-durable-writes, and reopen-misses-last-flushes, whose page has what is left |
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

## Hangs and broken promises

Replays are of ad30b6f5, once each, on a machine at a load of 90 or more. "By hand" means on real processes, with no script kept. Nobody has checked the arguments in this table.

| Row | Fault | End | Evidence |
|---|---|---|---|
| V35, J29 | A moving disk is never drained | Fixed | moving-disk-is-never-drained. The replay of `two_programs` held |
| V36 | A restarted write-through guest gets no answer | See its page | restarted-write-through-guest-gets-no-answer |
| V37, J35 | A host without peers hangs or dies | Fixed | crashed-lone-host-needs-reopen, `a_last_host_that_hangs_…`, and J35 by hand |
| V38, V40, V44, V45 | A full array with a further fault, or a missed delete | Open | The four tests in known_limits.rs |
| V39 | A failed flush waits for etcd | Fixed | failed-volume-flush-waits-for-etcd |
| V41 | A UPS stops etcd first | Not there | ups-stops-etcd-first, in which all daemons get SIGTERM. The manual has what happens to those that don't |
| V42, J33 | A rotten block stops drains or a guest | Fixed | bad-volume-block-advises-reopen, rotten-block-hangs-write-through-guest, damaged-segment-hangs-write-through-guest |
| V43, J37 | A plain disk's reopen is refused | Fixed | plain-clone-cannot-be-reopened, lone-host-cannot-reopen-plain-disk |
| V46 | Without etcd, a silent owner's disk waits | Open | silent-owner-waits-for-etcd |
| V47 | Without the array, a disk that loses a holder waits | No fix | [cached-reads-without-the-array.md](cached-reads-without-the-array.md) |
| V48 | More than write-back waits for a fence | Fixed in part | durable-flush-waits-for-fence, export-waits-for-fence. A drain and a write-through write say that the volume has the block, which an unfenced host could undo |
| V49 | A reopen waits for a fence | See its page | reopen-waits-for-fence |
| V50 | The source dies before the handover | No fix | Only the operator knows whether it has run since. Not tried again |
| V51 to V54, V57, V59 | | Fixed | changing-disk-is-not-exported, unopenable-folder-pins-images, damaged-reopen-reads-all-holes, lost-index-hangs-all-clones, destination-is-answered-without-peer, recovery-forgets-rollout |
| V55, J42 | A daemon outgrows its memory | Fixed for threads | threads-outgrow-memory. A large host with all its workers is untried |
| V56 | Old QEMUs don't reconnect | Untried | It would need the sockets to outlive the daemon |
| V58 | A layered disk reserves nothing | Left | [no-hole-is-ignored.md](no-hole-is-ignored.md) |
| V60 | An image vanishes with its manifests | Fixed | image-without-manifest-vanishes. The snapshot that can't be opened is untried |
| J19, J21 | Tests that failed now and then | Fixed | overtaken-recover-never-ends, faketime-wrapper-meets-old-semaphore |
| J20, J22, J24, J45 | Failures that were seen once or twice | Untraced | J22's hang-ups were crowd-of-guests-is-hung-up-on |
| J25 | A tidied disk's copy counts as old | Fixed | right-folder-is-taken-for-old. The replay of `old_files` held |
| J26 | A drain after gigabytes of zeroing | Open, as slowness | long-zeroing-restarts-at-each-move is fixed. Of two replays of `large_disks`, a drain took over 90 s in one, and a restore in the other. The volume kept changing meanwhile |
| J27 | A release after many trims | Open, as slowness | The replay of `trims_in_turns` had no end in twice 90 s. Not traced |
| J28 | A whole read after many trims | Not there | The replay of `trims_all_over` held |
| J30 | A slow link | Fixed | slow-link-drowns-in-resends |
| J31 | A snapshot on a full array | Not there | By hand, at the preview |
| J32 | Idle disks keep the array full | Fixed | idle-disks-garbage-keeps-array-full |
| J34 | Without etcd, both holders are told to stop | Open | stopping-holders-wait-for-etcd |
| J38 | `recover` on a full array with every disk in use | Not there | By hand, on a real file system: the spare room was enough |
| J39 | A killed client over TCP keeps its disk open | Not there | By hand: the disk was clean after a drain |
| J43 | A member with an old log panics | Fixed | old-member-panics-for-ever |
| J46 | `recover` and `array init` ask for each other | Fixed | recover-and-init-ask-for-each-other. The two other leads are untried |
| J23, J36, J40, J41, J44, J47 | | Untried | |
