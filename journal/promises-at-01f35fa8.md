# The promises at 01f35fa8

A model that wrote none of the code recorded what clients sent and got back, and judged that with a checker of its own. The verdicts are model-labelled.
P1 to P83 are those of docs/promises.md, and later numbers are from the testers' longer list. *Held* means only that the evidence beside it was seen.

Six runs had eight plain, layered and adopted disks each, some with durable flush or write-through, on 2 to 6 hosts with N = 1, 2 and 4.
They had 283,321 reads, 332,711 acknowledged writes, trims and zeroes, 898 migrations and 18 power cuts. Hosts were killed, stopped, paused and cut off. etcd was killed and paused. The array hung, failed, filled, vanished and crashed.
No sector was wrong, but one copy was short and one reader got a needless error. A power cut with no other fault lost at most 3.3 s.

The checker caught three of four doctored records. The fourth changed a disk that was reopened in the middle of a revert, which it doesn't judge.

| Verdict | Promises | How |
|---|---|---|
| Broken | P4, P10, P66 | [parallel-copy-of-grown-disk-is-short](bugs/parallel-copy-of-grown-disk-is-short.md) |
| Broken | P18, P100 | [new-reader-gets-errors-after-reset](bugs/new-reader-gets-errors-after-reset.md) |
| Broken | P35, P84 | [lost-path-keeps-writes-unlogged](bugs/lost-path-keeps-writes-unlogged.md) |
| Broken | P27, P44 | [durable-flush-on-lost-path-waits-for-etcd](bugs/durable-flush-on-lost-path-waits-for-etcd.md) |
| Broken | P46 | [drain-hangs-on-bystanders-lost-path](bugs/drain-hangs-on-bystanders-lost-path.md) |
| Broken | P98 | [lost-path-pins-vm-with-full-buffers](bugs/lost-path-pins-vm-with-full-buffers.md) |
| Broken, by seconds | P81 | Requests, bytes and errors were counted exactly, `top` showed 100 reads a second, and series stopped at 128. But they were still there 303 s after their clients, and gone at 315 s. One trial, no script |
| Broken | P3, P7, P22, P28, P34, P43, P45, P51, P58, P75, P91, P177 | The README's known issues, which were not run again. The record has no violation of P3, P7, P22, P34 or P43 |
| Held | P76 | One rollout over idle, attached, auto-reset, plain and foreign clones. A reset by hand stood in for the hook |
| Held | P79 | Every run prewarmed. An image larger than the pool evicted nothing of one that had been read. Standing aside for boots was not checked |
| Held | P2, P5, P6, P16, P17, P19, P115, P117 | The record: each sector of each read, and a write with the ended token after each handover. Requests were whole sectors, on one connection |
| Held | P23, P33, P64, P67, P68, P86, P87, P136, P142 | The record: 48 releases, 144 looks after power cuts, 19 resets, 248 snapshots, 65 reverts, 772 exports and 482 copies by `nbdcopy` |
| Held | P8, P25, P26, P32, P37, P54, P55, P103, P104 | The runs: all guests and copies were back within 23 s of each round of faults. No daemon ended by itself, or took over 35 MiB beyond `host.memory` |
| Held | P1, P9, P31, P36, P38 to P40, P47, P48, P80, P85, P88, P89, P101, P106, P108, P112 to P114, P119, P132, P144, P150, P191 | One direct trial each, mostly of one clause |
| Held, with a doubt | P107 | It found a flipped bit. Once, just after a power cut and a reopen, it called a header of a sound disk damaged. Three trials with a torn header did not repeat that |
| Not checked | P11 to P15, P20, P21, P24, P29, P30, P41, P42, P49, P50, P52, P53, P56, P57, P59 to P63, P65, P69 to P74, P77, P78, P82, P83, P90, P92 to P97, P99, P102, P105, P109 to P111, P116, P118, P120 to P131, P133 to P135, P137 to P141, P143, P145 to P149, P151 to P176, P178 to P190, P192 to P201 | No time: clocks, old copies of etcd or the array, speed, imports, restores, set-up, upgrades, connectors, security and alerts. Known issues break some of these |
