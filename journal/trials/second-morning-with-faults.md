# Half a second morning with faults at 7acca02a, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-against-0.3.0.md#a-dead-machine-and-a-full-link). Only the names of the machines and of their two network relays are changed.
m20 was destroyed, and its record is left out. Its disks were checked, and those of m0, m6, m13, m22, m29, m30, m33, m38, m49 and m55.

### How long it took

The records end at 609 s. Of 2000 desktops 1967 were ready, and 0 count with their waits so far. Of 146140824 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 66.2 | 6.57 | 10.1 |
| That of the median desktop | 14.8 | 6.57 | 2.25 |
| Until all desktops were ready | 527 | 479 | 1.10 |
| Until all their writes were logged | 532 | 479 | 1.11 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 18 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1365 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 450 s, and would then be ready in 29.6 s. In whole ops the array needs 3.87 s to give each block of the images that was read, and 116 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 440 | 448 | 450 | 1.90 |
| Machines: all their desktops are ready | 481 | 500 | 527 | 27 |
| Machines: all their writes are logged | 492 | 526 | 532 | 5.97 |
| The drain has ended | 557 | 557 | 557 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 267 | 449 | never |  |
| Desktops: ready, from their own power-on | 39.2 | 53.3 | 154 | 101 |
| Desktops: the storage wait in that | 14.8 | 27.5 | 119 | 91.3 |
| Desktops: their longest stall | 0.29 | 1.26 | 10.4 | 9.16 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 146140824 | 0.080 | 2.13 | 6.68 | 6543 |
| Writes | 9063959 | 2.11 | 14.9 | 31.2 | 1778 |
| Flushes | 536991 | 0.12 | 2.74 | 9.11 | 48.5 |
| Attaches | 1967 | 285 | 4295 | 9664 | 10469 |
| How late the generators sent | 155741774 | 0.023 | 0.38 | 1.89 | 55.8 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 17.9 | 15.1 | 85.3 |
| Attaching and opening | 0.58 | 0.55 | 0.78 |
| Reads that took under 0.25 ms | 3.36 | 3.52 | 2.27 |
| Up to 1 ms | 1.57 | 1.07 | 6.31 |
| Up to 4 ms | 1.19 | 0.43 | 17 |
| Up to 33 ms | 0.57 | 0.084 | 22.4 |
| Longer | 0.042 | 0.019 | 0.12 |
| Writes and flushes | 10.6 | 9.40 | 36.4 |
| **Its machine during its boot:** cores stolen | 0.43 | 0.24 | 3.30 |
| Cores idle | 4.39 | 4.55 | 2.68 |
| Received, MB/s | 6.63 | 7.03 | 1.41 |
| Round trip, median, ms | 2.09 | 1.88 | 6.13 |

Half of the slowest 1% had powered on after 369 s, and 90% after 414 s: 18 on m28, 1 on m38, 1 on m57.

### The machines' time, until 90% had their desktops ready (500 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 16.8 | 11.8 | 36 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.32 | 0.28 | 0.36 | 0.43 |
| In the kernel for them, which includes sending | 0.58 | 0.49 | 0.78 | 2.22 |
| In interrupts, which includes receiving | 0.094 | 0.081 | 0.11 | 0.30 |
| Stolen by other virtual machines | 0.41 | 0.12 | 1.39 | 0.48 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.001 | 0.006 |
| Idle | 4.63 | 5.07 | 3.53 | 4.53 |
| **Cores used by array** | 0 | 0 | 0 | 0.65 |
| Of that, in the kernel | 0 | 0 | 0 | 0.44 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.006 | 0.30 |
| Of that, in the kernel | 0.003 | 0.003 | 0.005 | 0.22 |
| **Cores used by daemons** | 0.51 | 0.46 | 0.61 | 0 |
| Of that, in the kernel | 0.26 | 0.24 | 0.34 | 0 |
| Of that, threads named `background` | 0.018 | 0.015 | 0.024 | 0 |
| Of that, threads named `blockpool` | 0.35 | 0.35 | 0.34 | 0 |
| Of that, threads named `hits` | 0.10 | 0.062 | 0.20 | 0 |
| **Cores used by generators** | 0.19 | 0.16 | 0.27 | 0 |
| Of that, in the kernel | 0.13 | 0.098 | 0.20 | 0 |
| **Cores used by kernel** | 0.090 | 0.081 | 0.10 | 0.59 |
| Of that, in the kernel | 0.090 | 0.081 | 0.10 | 0.59 |
| **Cores used by the tunnel** | 0.15 | 0.13 | 0.17 | 0.81 |
| Of that, in the kernel | 0.11 | 0.094 | 0.13 | 0.67 |
| **Cores used by the relay under the tunnel** | 0.13 | 0.10 | 0.16 | 0.80 |
| Of that, in the kernel | 0.12 | 0.098 | 0.15 | 0.76 |
| Threads of daemons that wait for a core | 0.053 | 0.013 | 0.24 | 0 |
| Threads of generators that wait for a core | 0.020 | 0.007 | 0.069 | 0 |
| Thousands of switches between threads a second | 28.7 | 29.9 | 23.9 | 89.7 |
| **Sent, MB/s** | 11.5 | 11.8 | 11.2 | 16.5 |
| Received, MB/s | 6.35 | 6.64 | 3.31 | 293 |
| TCP segments sent again, a second | 0.63 | 0 | 2.90 | 0 |
| Round trip before the start, median, ms | 2.48 | 2.14 | 3.58 | 2.31 |
| Round trip, median, ms | 2.06 | 1.72 | 3.37 | 29.8 |
| Round trip, the slowest 1%, ms | 23.9 | 20.8 | 28.9 | 2398 |

### The cluster, until all writes were logged (532 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 4269 |
| In whole blocks: already on their host | 4461 |
| Waited for from another host | 0.33 |
| Waited for from the array | 0 |
| Sent between hosts for the pool, GB | 20.9 |
| The same, % of what was read | 0.49 |
| Written by desktops, GB | 153 |
| Sent between hosts for the logs, GB | 156 |
| Messages between hosts, millions | 25.6 |
| Messages dropped | 15331 |
| Links that broke or could not be made | 5895 |
| Homes passed by | 1 |
| Directory entries moved, millions | 0.23 |
| Peers replaced | 8 |
| Takeovers, of which each attach and each close is one | 5349 |
| The daemons' CPU for a request, µs | 97.5 |
| The oldest unlogged write, s | 217 |
| Read from the array, GB | 7.70 |
| Written to the array, GB | 149 |
| The array was busy, % | 25.8 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 51 | 13.5 | 57.5 | 2.30 | 11.5 | 0.28 | 0.053 | 22.4 | 1933 | 2496 | 0.92 | 7.23 | 0 | 0 |
| 51 to 101 | 14.7 | 57.1 | 2.55 | 17.4 | 0.34 | 0.016 | 27.6 | 677 | 4749 | 0.96 | 12.1 | 0 | 0 |
| 101 to 152 | 14.7 | 62.1 | 2.72 | 16.2 | 0.39 | 0.009 | 26 | 615 | 4501 | 1.05 | 8.52 | 1 | 8 |
| 152 to 203 | 13.9 | 53.3 | 2.45 | 15.5 | 0.34 | 0.008 | 28.8 | 675 | 5000 | 1.01 | 9.60 | 0 | 0 |
| 203 to 254 | 14.7 | 77.1 | 2.62 | 24.9 | 0.37 | 0.019 | 22.6 | 483 | 3946 | 5.53 | 29.6 | 0 | 0 |
| 254 to 304 | 16.4 | 119 | 2.86 | 54.7 | 0.46 | 0.063 | 20.7 | 394 | 3678 | 11.2 | 70.4 | 0 | 0 |
| 304 to 355 | 15.9 | 47.1 | 2.98 | 57.2 | 0.58 | 0.073 | 22.7 | 415 | 4065 | 17.3 | 104 | 0 | 0 |
| 355 to 406 | 15.4 | 92.3 | 2.87 | 159 | 0.49 | 0.057 | 30.2 | 636 | 5333 | 15.8 | 137 | 0 | 0 |
| 406 to 456 | 14.6 | 74.7 | 2.82 | 150 | 0.45 | 0.072 | 27.2 | 609 | 4693 | 15 | 181 | 0 | 0 |
| 456 to 507 |  |  | 3.56 | 24.2 | 0.40 | 0.043 | 33.2 | 992 | 5236 | 3.63 | 217 | 0 | 0 |
| 507 to 558 |  |  | 5.90 | 12.1 | 0.14 | 0.000 | 11.5 | 546 | 1309 | 0 | 202 | 0 | 0 |
| 558 to 609 |  |  |  | 12.6 | 0.12 | 0.000 | 0.073 | 4.87 | 0.87 | 0 | 0 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m28 | 72.8 | 119 | 527 | 438 | 33 | 0 | 2.68 | 3.28 | 0.63 | 138 | 4.73 | 10.9 | 1.13 | 73.5 |
| m57 | 39.3 | 66.2 | 525 | 444 | 33 | 0 | 1.80 | 3.01 | 0.60 | 134 | 3.55 | 11.5 | 3.04 | 44.8 |
| m25 | 31.3 | 46 | 509 | 443 | 33 | 0 | 1.26 | 3.35 | 0.63 | 135 | 3.09 | 11.1 | 1.97 | 101 |
| m39 | 29.1 | 60.9 | 517 | 435 | 33 | 0 | 1.19 | 3.22 | 0.72 | 141 | 3.03 | 10.7 | 4.32 | 91.4 |
| m45 | 22.3 | 47.1 | 485 | 438 | 33 | 0 | 0.50 | 4.47 | 0.52 | 144 | 3.20 | 11.2 | 3.76 | 82.8 |
| m48 | 21 | 40.1 | 483 | 442 | 33 | 0 | 0.90 | 3.83 | 0.56 | 131 | 2.59 | 11.7 | 5.63 | 77.2 |
| m58 | 20.6 | 33 | 452 | 416 | 33 | 0 | 0.63 | 4.36 | 0.50 | 135 | 2.24 | 11.8 | 6.05 | 94.8 |
| m42 | 20.5 | 37.2 | 469 | 428 | 33 | 0 | 0.54 | 4.25 | 0.57 | 139 | 2.08 | 11.2 | 6.17 | 129 |
| m33 | 20.1 | 38.6 | 490 | 449 | 33 | 0 | 0.68 | 4.17 | 0.54 | 140 | 2.32 | 10 | 6.33 | 198 |
| m43 | 18.3 | 49 | 482 | 416 | 33 | 0 | 0.71 | 4.16 | 0.55 | 147 | 2.12 | 11.4 | 6.84 | 78 |
| m40 | 18.2 | 24.8 | 476 | 431 | 33 | 0 | 0.32 | 4.58 | 0.56 | 138 | 2.03 | 11.2 | 5.92 | 84.3 |
| m41 | 18.1 | 31.9 | 483 | 435 | 33 | 0 | 0.47 | 4.43 | 0.53 | 145 | 2.02 | 11.4 | 6.87 | 66.4 |
| m32 | 18 | 34.3 | 475 | 425 | 33 | 0 | 0.60 | 4.34 | 0.50 | 147 | 2.10 | 11.3 | 6.02 | 189 |
| m44 | 17.5 | 36.9 | 488 | 445 | 33 | 0 | 0.53 | 4.34 | 0.56 | 133 | 2.11 | 11 | 6.46 | 90.4 |
| m38 | 17.4 | 70.6 | 526 | 447 | 33 | 0 | 0.71 | 4.21 | 0.53 | 132 | 2.17 | 11.7 | 5.50 | 103 |
| m31 | 17.1 | 25.3 | 493 | 447 | 33 | 0 | 0.29 | 4.67 | 0.53 | 139 | 2.11 | 12 | 6.89 | 86.9 |
| m7 | 16.7 | 30.3 | 485 | 447 | 34 | 0 | 0.57 | 4.36 | 0.50 | 128 | 2.23 | 11.2 | 6.36 | 174 |
| m8 | 16.1 | 29.5 | 500 | 446 | 34 | 0 | 0.25 | 4.74 | 0.53 | 125 | 2.08 | 11.5 | 6.33 | 122 |
| m12 | 15.7 | 24.5 | 487 | 448 | 34 | 0 | 0.36 | 4.65 | 0.49 | 150 | 2.10 | 10.8 | 6.30 | 148 |
| m34 | 15.6 | 20.3 | 477 | 437 | 33 | 0 | 0.27 | 4.69 | 0.54 | 139 | 1.93 | 11.4 | 6.97 | 105 |
| m47 | 15.6 | 32.4 | 435 | 398 | 33 | 0 | 0.21 | 4.88 | 0.48 | 132 | 1.88 | 11.6 | 6.55 | 163 |
| m30 | 15.4 | 27.9 | 449 | 409 | 33 | 0 | 0.38 | 4.63 | 0.50 | 134 | 2.10 | 11.7 | 5.74 | 217 |
| m19 | 15.3 | 29 | 476 | 436 | 34 | 0 | 0.27 | 4.75 | 0.52 | 141 | 1.95 | 12 | 6.72 | 109 |
| m56 | 15.1 | 26.6 | 459 | 422 | 33 | 0 | 0.14 | 4.98 | 0.48 | 125 | 1.81 | 11.3 | 7.52 | 68.5 |
| m4 | 14.8 | 20 | 485 | 446 | 34 | 0 | 0.23 | 4.73 | 0.53 | 137 | 1.90 | 11.9 | 7.40 | 39.7 |
| m51 | 14.7 | 22.4 | 473 | 434 | 33 | 0 | 0.27 | 4.74 | 0.52 | 132 | 1.98 | 11.6 | 6.46 | 128 |
| m46 | 14.6 | 29.5 | 479 | 445 | 33 | 0 | 0.26 | 4.83 | 0.48 | 140 | 1.83 | 11.3 | 8.17 | 147 |
| m15 | 14.4 | 33.8 | 490 | 445 | 34 | 0 | 0.19 | 4.84 | 0.51 | 126 | 2.02 | 12 | 7.27 | 138 |
| m59 | 14.2 | 28.9 | 491 | 437 | 33 | 0 | 0.24 | 4.80 | 0.51 | 138 | 1.82 | 11.4 | 6.56 | 78.5 |
| m3 | 14.1 | 22.7 | 485 | 448 | 34 | 0 | 0.23 | 4.91 | 0.46 | 126 | 1.82 | 11.8 | 6.42 | 72.7 |
| m49 | 14.1 | 32.6 | 454 | 420 | 33 | 0 | 0.47 | 4.77 | 0.46 | 141 | 1.88 | 11.3 | 7.15 | 131 |
| m11 | 14.1 | 31.4 | 481 | 423 | 34 | 0 | 0.27 | 4.72 | 0.55 | 137 | 1.92 | 11.8 | 6.16 | 86.6 |
| m26 | 13.9 | 26.1 | 480 | 441 | 33 | 0 | 0.37 | 4.60 | 0.54 | 136 | 1.94 | 10.8 | 9.29 | 189 |
| m23 | 13.9 | 24.6 | 478 | 443 | 33 | 0 | 0.24 | 4.83 | 0.50 | 131 | 1.75 | 10.6 | 7.85 | 209 |
| m22 | 13.8 | 27.8 | 482 | 444 | 33 | 0 | 0.43 | 4.67 | 0.46 | 140 | 1.77 | 11.7 | 5.89 | 127 |
| m53 | 13.7 | 22.1 | 439 | 401 | 33 | 0 | 0.22 | 4.85 | 0.49 | 134 | 1.91 | 12 | 6.43 | 86.8 |
| m13 | 13.6 | 18.3 | 486 | 447 | 34 | 0 | 0.36 | 4.74 | 0.48 | 137 | 1.77 | 12.3 | 5.60 | 148 |
| m5 | 13.6 | 19.3 | 481 | 444 | 34 | 0 | 0.25 | 4.80 | 0.51 | 136 | 1.82 | 11.9 | 6.11 | 106 |
| m1 | 13.5 | 41 | 497 | 433 | 34 | 0 | 0.38 | 4.72 | 0.49 | 129 | 1.85 | 11.6 | 6.65 | 74.9 |
| m50 | 13.4 | 20.9 | 479 | 441 | 33 | 0 | 0.024 | 5.06 | 0.51 | 140 | 1.85 | 11.8 | 7.14 | 82.7 |
| m16 | 13.3 | 30.5 | 483 | 439 | 34 | 0 | 0.13 | 4.91 | 0.52 | 134 | 1.80 | 12.1 | 6.14 | 72.4 |
| m6 | 13.2 | 17.9 | 458 | 417 | 34 | 0 | 0.086 | 5.08 | 0.46 | 137 | 1.89 | 12.3 | 6.56 | 104 |
| m37 | 13.1 | 27.1 | 447 | 398 | 33 | 0 | 0.17 | 4.90 | 0.49 | 135 | 1.79 | 11.9 | 7.87 | 38.8 |
| m27 | 13 | 35 | 470 | 428 | 33 | 0 | 0.44 | 4.72 | 0.45 | 128 | 1.72 | 10.8 | 7.19 | 136 |
| m21 | 13 | 18 | 476 | 440 | 33 | 0 | 0.069 | 5 | 0.51 | 138 | 1.84 | 10.8 | 7.22 | 165 |
| m9 | 12.9 | 22.1 | 485 | 446 | 34 | 0 | 0.23 | 4.81 | 0.51 | 134 | 1.85 | 12 | 6.73 | 62.2 |
| m17 | 12.9 | 48.2 | 463 | 422 | 34 | 0 | 0.88 | 4.04 | 0.49 | 131 | 2.40 | 12 | 4.27 | 80.9 |
| m36 | 12.9 | 21.1 | 478 | 442 | 33 | 0 | 0.15 | 5.09 | 0.43 | 127 | 1.78 | 11.4 | 6.58 | 80.5 |
| m29 | 12.8 | 19.8 | 475 | 440 | 33 | 0 | 0.18 | 4.93 | 0.48 | 141 | 1.64 | 12.1 | 9.45 | 112 |
| m52 | 12.7 | 18 | 482 | 443 | 33 | 0 | 0.092 | 5.04 | 0.50 | 177 | 1.75 | 12.2 | 6.18 | 98.3 |
| m2 | 12.7 | 17.6 | 470 | 431 | 34 | 0 | 0.079 | 5.09 | 0.47 | 136 | 1.74 | 11.6 | 6.40 | 189 |
| m55 | 12.7 | 29.3 | 442 | 406 | 33 | 0 | 0.14 | 5.04 | 0.45 | 131 | 1.85 | 10.7 | 7.94 | 185 |
| m54 | 12.6 | 26.3 | 487 | 446 | 33 | 0 | 0.16 | 5 | 0.47 | 141 | 1.72 | 12.1 | 6.58 | 98.7 |
| m10 | 12.1 | 21.1 | 474 | 436 | 34 | 0 | 0.18 | 4.97 | 0.46 | 127 | 1.73 | 12.5 | 6.91 | 57.5 |
| m14 | 12 | 25.1 | 463 | 428 | 34 | 0 | 0.041 | 5.17 | 0.46 | 124 | 1.69 | 11.8 | 6.75 | 58.2 |
| m0 | 11.9 | 21.6 | 495 | 450 | 34 | 0 | 0.11 | 5.09 | 0.46 | 133 | 1.67 | 11.5 | 6.17 | 97.2 |
| m18 | 11.8 | 15.7 | 484 | 449 | 34 | 0 | 0.16 | 5.03 | 0.45 | 126 | 1.67 | 11.4 | 7.77 | 103 |
| m24 | 11.5 | 19.9 | 475 | 441 | 33 | 0 | 0.13 | 5.06 | 0.45 | 126 | 1.78 | 11.9 | 6.57 | 101 |
| m35 | 11.4 | 20.3 | 484 | 449 | 33 | 0 | 0.082 | 5.11 | 0.46 | 134 | 1.76 | 11.4 | 5.70 | 125 |
