# The promises at 853cd9ba

That is the last commit that changed the programs. Two models that wrote none of the code checked it. P1 to P83 are those of docs/promises.md, and later numbers are from the testers' longer list.
Of 201 promises, 113 held, 42 held in part, 40 are broken by the README's known issues, and 6 were not checked.

These model-made verdicts are for 853cd9ba. No run below showed a lost write or a wrong answer. Each Broken is an open bug of the README's known issues, whose test was not run again here.
"The record" is three runs of `record.py`, "the check" is `check/run`, and "trials" are scripts that each try a few promises on real processes.

| Verdict | Promises | How |
|---|---|---|
| | **Data path** | |
| Held | P1, P2, P4 to P6, P8, P9, P17, P18 | The check, and the record or a trial. Also on disks of 15 TiB (P4, P17) |
| Held | P88, P89 | Trials: trims of 4 GiB, and racks through moves and a rack's outage |
| Held in part | P80, P85, P87 | Trials. Not tried: the last tenth of the array, a bad block from another host, and an image's runs of 512 KiB |
| Broken | P3 | `trim-waits-behind-its-batch`, `copy-passes-for-failed-mount`. Every drain in the record and the check was right |
| Broken | P7 | `export-steps-back-from-stopped-peer` |
| Broken | P22 | `restarted-write-through-guest-gets-no-answer`, which is a wait. Every answered write that was looked for was on the volume |
| Broken | P84 | `hung-writes-get-no-spare-copies`, `errand-sticks-on-second-hung-mount`, `path-lost-in-checkpoint-voids-spares` |
| Broken | P86 | `copy-passes-for-failed-mount` answers a durable flush from a copy of the array |
| | **The pool** | |
| Held | P93, P94 | A trial: 98% of what was fetched ahead was read, and a patched image borrowed the trace |
| Held in part | P56 | Two images of the same 48 MiB took 48 MiB on three hosts. On a full host about 1% of shared blocks may drop out (`few_blocks_are_lost_…`) |
| Held in part | P79, P92, P95 | A trial. Not tried: standing aside for boots, the repeat after ten minutes, and the bound on reads |
| Not checked | P90, P91, P96, P97 | They need 120 hosts or a quiet machine. `a_tenfold_burst_…` is open, and slows a few of P91's writers early |
| | **Faults** | |
| Held | P25, P32, P38, P54 | The check, and for all but P25 the record or trials. A dead host's 150 dirty disks were read within 4.1 s |
| Held in part | P21, P99 | The check's `bad_clocks`, and trials with slow peers. Not tried: clocks that run fast or stand still, and the move of pages |
| Broken | P10 | `silent-owner-waits-for-etcd`, whose test names it. That wait outlasts the pause, and no answer is wrong |
| Broken | P26 | `a_drain_ends_once_a_full_array_…` |
| Broken | P27 | `copy-passes-for-failed-mount`, `flushes-on-lost-path-fill-array` |
| Broken | P28 | `cleaning_frees_space_…`, `the_last_holder_serves_reads_…` |
| Broken | P37 | `flushes-on-lost-path-fill-array`, `restarted-write-through-guest-gets-no-answer`. In the record all went on within 7 s |
| Broken | P43 | `stopping-holders-wait-for-etcd`, `a_host_that_has_missed_a_delete_…`, `hosts_end_without_etcd_…` |
| Broken | P44 | `backup-hangs-while-etcd-is-down`, `write-through-after-new-mount-waits-for-etcd`, `stopping-holders-wait-for-etcd`, `a_forwarded_read_goes_on_…` |
| Broken | P45 | `backup-hangs-while-array-is-down`, `partial-write-holds-up-later-writes`, `short-pause-hangs-cached-read`, `the_last_holder_serves_reads_…` |
| Broken | P46 | `flushes-on-lost-path-fill-array`: one lost path fills the array that all disks share. Beside a hung volume or a slow peer, a trial's worst request took 0.21 s |
| Broken | P98 | `lost-path-pins-vm-with-full-buffers`, `read-only-mount-pins-vm-with-full-buffers`, `errand-sticks-on-second-hung-mount` |
| Broken | P100 | `reader-is-refused-amid-change-without-etcd` |
| | **Fencing** | |
| Held | P39, P41, P104, P105 | A trial with a fence agent and killed writers, and for P39 and P41 the check |
| Held in part | P101 to P103 | The same trial. Not tried: switching durable flush on, `supports_status = false`, a reboot, and NFS |
| Broken | P40, P42 | `reopen-waits-for-fence` |
| | **Damage** | |
| Held | P12, P13, P106 | Trials with old folders and flipped bits, and for P12 and P13 the check |
| Held in part | P107, P108 | The same trials. Not tried: a check of damaged snapshots or images, and a volume that is replaced |
| Broken | P30 | `a_copy_from_before_the_upkeep_…`: a copy with every write is put back, and the disk does not go on by itself |
| | **Power cuts and reopen** | |
| Held | P31, P33, P110 | The check, a trial, and the record's 14 power cuts |
| Held in part | P111 | A trial of a reopen, and none of a restore |
| Broken | P34 | `reopen-is-silent-without-own-record` |
| Broken | P35 | `path-lost-in-checkpoint-voids-spares`, `errand-sticks-on-second-hung-mount`, `hung-writes-get-no-spare-copies`. Where the array kept up, the record lost at most 1.8 s |
| Broken | P109 | `a_reopen_takes_no_batch_…`, which only the simulator has shown |
| | **Limits, memory and space** | |
| Held | P188 to P191 | Trials, one of them with 131 hosts |
| Held in part | P187, P192 | Trials. Not tried: the shares of reads, and more than 1,000 NBD connections |
| Broken | P29 | `flushes-on-lost-path-fill-array`. In a trial, 64 MiB that were written 30 times took 1,004 MiB, which is within the bound |
| Broken | P55 | `many-busy-disks-outgrow-memory`. The check saw 49 MiB over in `power_cut_before_a_fence`, which it passes since it allows 64. The record saw at most 36 |
| Broken | P193 | `export-outwaits-mount-that-fails-midway`. Fourteen commands ended within 31 s on an array that was full or failing from the start |

The record (seeds 52031, 52032 and 52036, N = 1 and 2, 300 s each) has 120,226 answered writes, trims and zeroes, 75,576 reads, 189 migrations, 73 faults and 14 power cuts, and broke no promise.
`check/run --seed 5203` played all 124 episodes to their end, with 1,681,580 answered requests, 1,294 faults and 3,676 moves, and broke no promise.

Of other sections, the check found P11, P14 to P16, P19, P20, P23, P24, P36, P47 to P53, P57 to P70, P73, P74 and P77 held, and did not check P71, P72, P75, P76, P78 and P81 to P83. Those verdicts take no account of the known issues.

## The connectors and the tools

A model that wrote none of the code made 50 runs of trials on the release programs, at a load of 150 to 400 on 32 cores. The verdicts are model-labelled.
A promise is Broken if an open bug in the README's known issues breaks it, even though its trial passed. Held in part means that what was tried held, and the row names what was not tried or not confirmed.

| Verdict | Promises | How |
|---|---|---|
| Broken | P15, P75 | failed-qemu-resets-saved-desktop and plug-that-qemu-refuses-resets-saved-desktop discard a save. poweroff-right-after-auto-reset-is-missed also breaks P75 |
| Broken | P50 | mapped-writer-goes-unnoticed: half a file becomes an image |
| Broken | P52, P197 | array-without-inodes-shows-ok. In the simulator, `no_trouble_outlives_its_cause` also breaks P52 |
| Broken | P58 | speaking-flood-drops-callers |
| Broken | P64 | socket-relay-lets-reader-mix |
| Broken | P74 | cloned-owner-takes-rescue-vms-volume |
| Broken | P76 | hung-mount-leaves-overlay-unnoted: a rollout with `--force` resets an overlay's base, which the manual says is kept |
| Broken | P112 | dead-tcp-reader-fails-next-backup, returned-tcp-reader-is-awaited-for-ever |
| Broken | P114 | attach-takes-disk-over-broken-connection |
| Broken | P139 | slow-copy-outlasts-many-runs |
| Broken | P152 | recover-stuck-without-inodes |
| Broken | P172 | unnoted-restore-is-used-up, early-save-to-file-is-lost |
| Broken | P177 | snapshot-after-new-cd-resumes-on-changed-disk. That memory is an internal snapshot's, for which the manual has the same rule as for a save file |
| Held | P16, P113, P115, P117–P121 | Forced attaches and detaches under load, migrations, and stops and kills of a daemon, with libnbd and QEMU |
| Held | P19, P122–P127 | Each format and compressor, the refusals, damaged indexes and pinned names. Images and clones were compared with a model |
| Held | P66–P70, P77, P78, P128–P130, P132 | Random walks against byte-exact models. Snapshots and images that were made under load and faults were each one moment of the guest's history |
| Held | P24, P135–P137, P140 | Exports and restores of live and copied arrays, also under load and with no host, etcd or configuration |
| Held | P20, P23, P36, P51, P142, P144, P147 | Drains, releases, reused names, and deletes, which were refused with a writer and with a reader |
| Held | P11, P14, P47–P49, P149–P151, P153, P154 | etcd was lost alone, with a crash, with a pause and amid a migration. It also came back old or empty |
| Held | P72, P82, P155, P157, P160, P162, P165, P166 | Sites from `init` and `join` in namespaces, a replaced host, bare mount points, and shutdowns without a drain |
| Held | P53, P167, P169, P170 | The upgrades below, the refusals of `upgrade`, backups of 0.2.0, and a move of the array |
| Held | P173–P176, P178 | Real libvirt: random walks, 18 steps with a fault each, 24 VMs at once, and the scenes of `make check-libvirt`. In 20 migrations writes were held for a median of 0.32 s, and at most 0.44 s |
| Held | P57, P59–P63, P73, P83, P183, P184, P186 | 600 malformed inputs, certificates of the wrong role or cluster, and revocations, also after a recovery |
| Held | P194–P196, P198, P199, P201 | Real Prometheus with the packaged rules. The five fast alerts fired within 11.5 s, and each of P199's eleven fired. One trial failed, in both of its runs, because it expects ArrayErrors on a full array. The new critical alert ArrayFull fired instead, as the manual now says |
| Held in part | P65, P116 | Not tried: deleting an image during a reset, and a write on the old connection before the new one's first request. An earlier trial saw such writes pass |
| Held in part | P131, P133 | A reset took 22 to 24 array ops besides reads, and 4,000 took 38 s. One took 0.42 to 0.49 s under this load, so 0.20 s is not confirmed. Not tried: hosts that see a LUN differently |
| Held in part | P134, P138, P141 | Not tried: blocks that the cleaner has moved, `--allow-older`, and the format's packs and hashes |
| Held in part | P143, P145, P146, P148 | Not tried: overlapping LUNs, an unknown disk's folder, a VM that starts during a release, a later disk of a deleted name, and removing the package |
| Held in part | P71, P156, P159, P161, P164 | Not tried: a real package and a booted guest, the refused kinds of mount, trims on a LUN, a cgroup's limit, `make demo`, `make test`, the drill and own-etcd.md |
| Held in part | P168, P171 | Not tried: the protocol's version. P171 leaves out running hosts, for which copy-passes-for-failed-mount is open |
| Held in part | P179–P181 | Real QEMU, but a stand-in for Proxmox's storage layer. Only clones and frees were interrupted |
| Held in part | P182, P185 | Not tried: an operator's request for blocks, and a token's randomness beyond its length |
| Held in part | P81, P200 | The counts were exact, but a disk's series ended after 301 s, and not 300. Four alerts fired. Those for throttled writers and the hit rate were not awaited |
| Not checked | P158, P163 | No NFS server and no built package were used. The package's scripts and unit were only read |

Of these 124 promises, 82 held, 25 held in part, 15 are broken by known issues and 2 were not checked, and no trial lost data or got a wrong answer.
Ten sites with random histories were upgraded, two from 0.1.0, three from 0.2.0 (one by way of the preview), three from the preview and two from 3bd29fad, two of them without their etcd, and each disk, snapshot and image then matched its model byte for byte.
