# The promises at 422350e99

That is the last commit that changed the programs of 0.4.0. A model that wrote none of the code played [the check](../check/README.md) on their release build, and these verdicts are model-made.
The numbers are those of [the list](../docs/promises.md) and of [its sequel's first table](../docs/promises-in-detail.md).

Of 99 promises, **82 held, 3 were BROKEN, and 14 were not checked.** Of those that held here, 18 are broken by a [known issue](../README.md#known-issues) that no episode provokes.
No guest read wrong data, and no acknowledged write was lost against a promise.

| | NBD, seed 66173 | vhost-user, seed 66174 |
|---|--:|--:|
| Plays | 129 | 124 |
| Plays that broke a promise | 1 | 2 |
| Answered requests | 1,609,953 | 1,500,788 |
| Faults | 1,380 | 1,324 |
| Moves of guests | 3,056 | 2,692 |
| Rings resumed with open requests | 0 | 752 |
| Most MiB over `host.memory` | 38 | 39 |

Eight labs ran at once, on 32 cores with a load of 100 to 200. All 135 episodes were played, and 118 of them over both front ends. Four have only NBD. Time ran out before the second front end of twelve `busy_…` episodes and of `mixed_with_next`.

## What was broken

| | Episode | What happened |
|---|---|---|
| P3, P12 | `rollback_volume --backend mount --replicas 2 --seed 66174 --front-end vhost-user`, and `rollback_volume --backend files --replicas 2 --seed 66173` | A plain clone's home volume went back under its writing guest, and a later drain succeeded. In the first play 165 of 6,144 blocks were old on the volume. Reads of such blocks failed, and the export was refused |
| P23 | `large_disks --backend mount --replicas 1 --seed 66174 --front-end vhost-user` | The release of a layered clone of 64 GiB had no end in 90 s, twice. That is a missed time limit on a slow mount and a busy machine. The play ended there, so its volumes were not compared |

Both are among the known issues. The drain's likely cause is that it only samples the volume (D13), and that the guest had overwritten the samples. Nobody has confirmed that.
**It may be a regression from 0.3.0,** but these are few plays:

| Programs | Play | Broken |
|---|---|--:|
| 422350e99 | The first | 3 of 4 |
| 422350e99 | The first, over NBD | 0 of 3 |
| 422350e99 | The second | 1 of 3 |
| dc5e0330 | The second | 1 of 2 |
| 0.3.0 | The second | 0 of 6 |

## Each promise

The figures count checks. One read is a check of several promises. The last column's tests were not run again for this page.

| | Verdict | NBD | vhost-user | Known issues that break it |
|---|---|--:|--:|---|
| P1 | held | 157 | 210 |  |
| P2 | held | 105,959 | 95,412 |  |
| P3 | **BROKEN** | **1 of 5,692 failed** | **1 of 5,941 failed** | `trim-on-nfs3-reads-whole-disk` |
| P4 | held | 766,217 | 707,425 |  |
| P5 | held | 474,420 | 442,524 |  |
| P6 | held | 766,277 | 707,485 |  |
| P7 | held | 7,651 | 7,887 |  |
| P8 | held | 7,053 | 5,385 |  |
| P9 | held | 57,511 | 55,556 |  |
| P10 | held | 220,800 | 184,839 |  |
| P11 | held | 51,878 | 48,500 |  |
| P12 | **BROKEN** | **1 of 13,423 failed** | **1 of 12,110 failed** |  |
| P13 | held | 1,758 | 1,159 |  |
| P14 | held | 27,427 | 28,314 |  |
| P15 | held | 167 | 168 |  |
| P16 | held | 39,736 | 41,873 |  |
| P17 | held | 350,965 | 323,198 |  |
| P18 | held | 1,390,846 | 1,327,294 |  |
| P19 | held | 140,646 | 126,069 |  |
| P20 | held | 15,579 | 16,319 |  |
| P21 | held | 10,609 | 6,356 |  |
| P22 | held here | 159 | 107 | `restarted-write-through-guest-gets-no-answer` |
| P23 | **BROKEN** | 10,120 | **1 of 4,476 failed** |  |
| P24 | held here | 42 | 36 | `snapshot-of-full-array-is-refused` |
| P25 | held | 38,111 | 12,573 |  |
| P26 | held | 3,418 | 2,606 |  |
| P27 | held here | 5,928 | 9,345 | `perfect-copy-passes-for-failed-mount` |
| P28 | held | 1,542 | 1,787 |  |
| P29 | held | 1 | 1 |  |
| P30 | held here | 7,105 | 5,983 | `a_copy_from_before_the_upkeep_…` |
| P31 | held | 25,155 | 13,985 |  |
| P32 | held | 8,162 | 9,636 |  |
| P33 | held | 324 | 309 |  |
| P34 | held here | 324 | 309 | `lost-flush-has-no-witness` |
| P35 | held here | 24 | 24 | `a_much_longer_path_…` |
| P36 | held | 46,421 | 44,078 |  |
| P37 | held here | 2,677 | 2,542 | `restarted-write-through-guest-gets-no-answer` |
| P38 | held | 36 | 36 |  |
| P39 | held | 6 | 9 |  |
| P40 | held here | 2,623 | 4,949 | `reopen-waits-for-fence` |
| P41 | held | 4,995 | 12,781 |  |
| P42 | held here | 8 | 8 | `reopen-waits-for-fence` |
| P43 | held here | 25,070 | 16,435 | `stopping-holders-wait-for-etcd`, `a_host_that_has_missed_a_delete_…`, `a_host_leaves_after_…` |
| P44 | held here | 3,226 | 2,615 | `stopping-holders-wait-for-etcd`, `write-through-after-new-mount-waits-for-etcd`, `a_forwarded_read_goes_on_…` |
| P45 | held here | 3,094 | 2,530 | `backup-hangs-while-array-is-down`, `lone-owner-reads-wait-for-array` |
| P46 | held | 6,096 | 4,841 |  |
| P47 | held | 2,320 | 1,940 |  |
| P48 | held | 145 | 139 |  |
| P49 | held | 12,494 | 7,481 |  |
| P50 | held | 26,172 | 21,611 |  |
| P51 | held | 14 | 17 |  |
| P52 | held here | 13 | 14 | `no_trouble_outlives_…`, `trim-on-nfs3-reads-whole-disk` |
| P53 | held | 30,737 | 1,906 |  |
| P54 | held | 591 | 568 |  |
| P55 | held here | 1,823 | 1,757 | `many-busy-disks-outgrow-memory` |
| P56 | held here | 2 | 2 | `few_blocks_are_lost_…` |
| P57 | held | 3,638 | 6,322 |  |
| P58 | held here | 2 | 4 | `speaking-flood-drops-callers` |
| P59 | held | 29 | 58 |  |
| P60 | held | 323 | 99 |  |
| P61 | held | 5 | 9 |  |
| P62 | held | 6 | 11 |  |
| P63 | held | 10 | 14 |  |
| P64 | held here | 39 | 36 | `reader-that-0-3-0-forgot-mixes` |
| P65 | held | 19 | 19 |  |
| P66 | held | 9,024 | 5,468 |  |
| P67 | held | 74 | 122 |  |
| P68 | held | 656 | 3,805 |  |
| P69 | held | 26 | 52 |  |
| P70 | held | 3 | 6 |  |
| P73 | held | 1,990 | 7,022 |  |
| P74 | held | 38 |  |  |
| P77 | held | 1,935 | 1,935 |  |
| P98 | held | 4 | 4 |  |
| P202 | held here |  | 3,026 | `migration-outruns-killed-standby`, `old-qemu-misses-vhost-user-reconnects`, `paused-vhost-user-vm-cannot-migrate` |
| P203 | held | 11,439 | 11,412 |  |
| P204 | held | 22,991 |  |  |
| P205 | held | 5 |  |  |
| P206 | held | 5,964 | 5,782 |  |
| P207 | held | 81 | 81 |  |
| P208 | held | 15 | 15 |  |
| P209 | held | 2 | 2 |  |
| P210 | held | 2,406 | 3,109 |  |
| P211 | held | 2,148 | 1,467 |  |
| P212 | held | 9 | 9 |  |

## Not checked

- **No episode has** P71, P72, P75, P76, P78, P79, P80, P81, P82, P83, P213, P214, P215, P216. They are left to the tests. `reader-that-0-3-0-forgot-mixes` breaks P213.
- The check gives no verdict on the sequel's second table, nor on speed.
- Many promises are checked only in part, as the lists' last columns and [the check's limits](../check/README.md#what-it-doesnt-check) say.
- The front end for vhost-user is the check's own, and keeps no log of changed pages. So neither QEMU's reconnects nor the standby process are tried here. Readers of plain names and floods use NBD in both runs.
- The next release is this one with a higher level and other messages, as `scripts/build-releases` makes it. It was built from 5ea60b3c9, just before the last three commits.
- The paths that were lost are those of a FUSE mount and of the stand-in array, and not of real NFS.

[Another page](checking-0.4.0.md) says how the check was extended, what it found earlier, and which planted bugs it notices.
