# Half a second morning with faults at 5b33b4fd, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-at-0.4.0.md#a-narrow-link). Only the names of the machines and of their two network relays are changed.
m20 was destroyed, and has no record. The array was checked after the records were saved.

### How long it took

The records end at 554 s. Of 2000 desktops 1967 were ready, and 0 count with their waits so far. Of 146140824 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 98 | 7.78 | 12.6 |
| That of the median desktop | 21.9 | 7.78 | 2.82 |
| Until all desktops were ready | 523 | 480 | 1.09 |
| Until all their writes were logged | 527 | 480 | 1.10 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 18 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1659 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 450 s, and would then be ready in 30.8 s. In whole ops the array needs 4.38 s to give each block of the images that was read, and 116 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 440 | 448 | 450 | 1.90 |
| Machines: all their desktops are ready | 484 | 511 | 523 | 11.9 |
| Machines: all their writes are logged | 501 | 515 | 527 | 12.6 |
| The drain has ended | 540 | 540 | 540 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 277 | 460 | never |  |
| Desktops: ready, from their own power-on | 46.8 | 74.7 | 158 | 83 |
| Desktops: the storage wait in that | 21.9 | 47.2 | 125 | 78.2 |
| Desktops: their longest stall | 0.36 | 0.92 | 3.22 | 2.30 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 146140824 | 0.11 | 3.65 | 10.6 | 1544 |
| Writes | 9063959 | 3.01 | 21.6 | 42.5 | 1653 |
| Flushes | 536991 | 0.18 | 5.18 | 14.2 | 97.5 |
| Attaches | 1967 | 365 | 1862 | 3171 | 3221 |
| How late the generators sent | 155741774 | 0.022 | 0.68 | 2.87 | 76.5 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 27.6 | 22.6 | 110 |
| Attaching and opening | 0.47 | 0.48 | 0.51 |
| Reads that took under 0.25 ms | 3.52 | 3.75 | 1.83 |
| Up to 1 ms | 3.19 | 2.78 | 7.03 |
| Up to 4 ms | 2.89 | 1.44 | 23 |
| Up to 33 ms | 1.67 | 0.35 | 29.9 |
| Longer | 0.023 | 0.007 | 0.31 |
| Writes and flushes | 15.8 | 13.8 | 47.3 |
| **Its machine during its boot:** cores stolen | 0.91 | 0.70 | 3.51 |
| Cores idle | 3.78 | 3.98 | 1.13 |
| Received, MB/s | 6.09 | 6.77 | 0.57 |
| Round trip, median, ms | 3.06 | 2.75 | 7.28 |

Half of the slowest 1% had powered on after 204 s, and 90% after 276 s: 17 on m50, 3 on m55.

### The machines' time, until 90% had their desktops ready (511 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 26.8 | 14.2 | 64.3 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.36 | 0.31 | 0.37 | 0.39 |
| In the kernel for them, which includes sending | 0.63 | 0.48 | 0.79 | 1.67 |
| In interrupts, which includes receiving | 0.098 | 0.080 | 0.094 | 0.23 |
| Stolen by other virtual machines | 0.83 | 0.19 | 2.33 | 1.80 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.014 |
| Idle | 4.10 | 4.97 | 2.41 | 3.89 |
| **Cores used by array** | 0 | 0 | 0 | 0.72 |
| Of that, in the kernel | 0 | 0 | 0 | 0.48 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.007 | 0.081 |
| Of that, in the kernel | 0.004 | 0.003 | 0.006 | 0.025 |
| **Cores used by daemons** | 0.54 | 0.47 | 0.63 | 0 |
| Of that, in the kernel | 0.28 | 0.23 | 0.36 | 0 |
| Of that, threads named `background` | 0.021 | 0.016 | 0.029 | 0 |
| Of that, threads named `blockpool` | 0.34 | 0.34 | 0.30 | 0 |
| Of that, threads named `hits` | 0.15 | 0.087 | 0.27 | 0 |
| **Cores used by generators** | 0.20 | 0.16 | 0.26 | 0 |
| Of that, in the kernel | 0.13 | 0.090 | 0.19 | 0 |
| **Cores used by kernel** | 0.080 | 0.074 | 0.079 | 0.42 |
| Of that, in the kernel | 0.080 | 0.074 | 0.079 | 0.42 |
| **Cores used by the tunnel** | 0.15 | 0.13 | 0.14 | 0.60 |
| Of that, in the kernel | 0.11 | 0.093 | 0.11 | 0.48 |
| **Cores used by the relay under the tunnel** | 0.12 | 0.10 | 0.13 | 0.63 |
| Of that, in the kernel | 0.12 | 0.095 | 0.13 | 0.61 |
| Threads of daemons that wait for a core | 0.10 | 0.017 | 0.47 | 0 |
| Threads of generators that wait for a core | 0.032 | 0.008 | 0.10 | 0 |
| Thousands of switches between threads a second | 25.1 | 27.8 | 19.6 | 44.9 |
| **Sent, MB/s** | 10.4 | 10.7 | 10.1 | 16.5 |
| Received, MB/s | 5.78 | 7.25 | 1.59 | 276 |
| TCP segments sent again, a second | 0.23 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 3.59 | 2.72 | 6.44 | 3 |
| Round trip, median, ms | 3.01 | 2.21 | 5.13 | 27.8 |
| Round trip, the slowest 1%, ms | 28.5 | 23.9 | 37.4 | 662 |

### The cluster, until all writes were logged (527 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 4269 |
| In whole blocks: already on their host | 4461 |
| Waited for from another host | 0.33 |
| Waited for from the array | 0.000 |
| Sent between hosts for the pool, GB | 6.73 |
| The same, % of what was read | 0.16 |
| Written by desktops, GB | 153 |
| Sent between hosts for the logs, GB | 157 |
| Messages between hosts, millions | 24.2 |
| Messages dropped | 15112 |
| Links that broke or could not be made | 5867 |
| Homes passed by | 3 |
| Directory entries moved, millions | 0.19 |
| Peers replaced | 10 |
| Takeovers, of which each attach and each close is one | 4556 |
| The daemons' CPU for a request, µs | 106 |
| The oldest unlogged write, s | 158 |
| Read from the array, GB | 7.97 |
| Written to the array, GB | 140 |
| The array was busy, % | 24.4 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 46 | 23.5 | 102 | 3.43 | 19.6 | 0.82 | 0.047 | 21 | 2357 | 1788 | 0.73 | 6.41 | 0 | 0 |
| 46 to 92 | 22.9 | 99 | 3.95 | 32.2 | 0.88 | 0.016 | 22.7 | 632 | 3829 | 3.57 | 18.8 | 0 | 0 |
| 92 to 139 | 23.6 | 97.2 | 4.11 | 85 | 0.89 | 0.023 | 15.6 | 333 | 2731 | 10 | 57.1 | 3 | 10 |
| 139 to 185 | 21.9 | 119 | 3.73 | 69.2 | 0.80 | 0.017 | 18.7 | 390 | 3299 | 15.3 | 90.1 | 0 | 0 |
| 185 to 231 | 21.9 | 125 | 4.21 | 43.9 | 0.92 | 0.011 | 26.9 | 613 | 4704 | 14.6 | 114 | 0 | 0 |
| 231 to 277 | 21.1 | 109 | 3.76 | 40.6 | 0.88 | 0.012 | 19.8 | 416 | 3488 | 20.5 | 126 | 0 | 0 |
| 277 to 323 | 20.6 | 106 | 3.86 | 42 | 0.86 | 0.012 | 19.6 | 445 | 3432 | 24.2 | 134 | 0 | 0 |
| 323 to 369 | 20.9 | 81.1 | 3.95 | 25.9 | 0.89 | 0.005 | 25.6 | 562 | 4508 | 25 | 155 | 0 | 0 |
| 369 to 416 | 23.1 | 82 | 4.09 | 23 | 0.84 | 0.001 | 35.1 | 777 | 6168 | 19.5 | 144 | 0 | 0 |
| 416 to 462 | 20.4 | 52.5 | 4.16 | 21.9 | 0.87 | 0.002 | 36.1 | 809 | 6304 | 13.8 | 158 | 0 | 0 |
| 462 to 508 |  |  | 4 | 22.4 | 0.51 | 0.001 | 34.1 | 839 | 5681 | 0.048 | 144 | 0 | 0 |
| 508 to 554 |  |  | 4.88 | 15.2 | 0.21 | 0.000 | 7.41 | 484 | 509 | 0 | 6.32 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m50 | 99 | 125 | 500 | 441 | 33 | 0 | 2.81 | 2 | 0.68 | 182 | 5.98 | 10.2 | 2.34 | 138 |
| m55 | 78.3 | 106 | 495 | 406 | 33 | 0 | 2.37 | 2.27 | 0.77 | 179 | 6.44 | 10.1 | 0.33 | 130 |
| m5 | 66.8 | 87.3 | 513 | 444 | 34 | 0 | 2.63 | 2.20 | 0.60 | 182 | 5.17 | 10.3 | 1.85 | 121 |
| m48 | 54.2 | 82 | 523 | 442 | 33 | 0 | 2.43 | 2.41 | 0.54 | 176 | 4.57 | 9.89 | 2.61 | 112 |
| m25 | 45.5 | 58.5 | 513 | 443 | 33 | 0 | 1.90 | 2.60 | 0.63 | 217 | 4.18 | 9.96 | 1.17 | 127 |
| m34 | 41.9 | 73.5 | 515 | 437 | 33 | 0 | 1.85 | 2.98 | 0.59 | 175 | 4.46 | 10 | 1.23 | 121 |
| m35 | 38.9 | 69.8 | 521 | 449 | 33 | 0 | 2.01 | 2.74 | 0.54 | 177 | 4.18 | 10 | 4.97 | 130 |
| m58 | 36.2 | 56.2 | 494 | 416 | 33 | 0 | 1.12 | 3.47 | 0.65 | 173 | 3.70 | 10.3 | 4.77 | 120 |
| m49 | 35.6 | 65.1 | 466 | 420 | 33 | 0 | 1.34 | 3.27 | 0.63 | 187 | 3.59 | 10.2 | 9.01 | 129 |
| m12 | 34.7 | 60.2 | 499 | 448 | 34 | 0 | 1.38 | 3.51 | 0.54 | 176 | 3.63 | 10.9 | 1.70 | 106 |
| m36 | 33.6 | 49.9 | 506 | 442 | 33 | 0 | 1.40 | 3.21 | 0.57 | 190 | 3.78 | 10.2 | 6.20 | 141 |
| m52 | 31.6 | 60.9 | 495 | 443 | 33 | 0 | 1.24 | 3.41 | 0.65 | 189 | 3.73 | 10.3 | 3.67 | 120 |
| m59 | 30.9 | 44.6 | 485 | 437 | 33 | 0 | 1.33 | 3.52 | 0.53 | 181 | 3.23 | 10.2 | 3.96 | 133 |
| m37 | 30.8 | 63.9 | 450 | 398 | 33 | 0 | 0.88 | 3.57 | 0.79 | 184 | 3.66 | 10.4 | 4.99 | 144 |
| m18 | 29.3 | 52.5 | 497 | 449 | 34 | 0 | 1.23 | 3.49 | 0.61 | 190 | 3.65 | 10.5 | 3.34 | 102 |
| m47 | 29.2 | 51.9 | 442 | 398 | 33 | 0 | 0.73 | 4.16 | 0.54 | 204 | 2.71 | 10.8 | 6.98 | 147 |
| m22 | 28.4 | 44.6 | 499 | 444 | 33 | 0 | 1.01 | 3.78 | 0.59 | 195 | 3.16 | 10.1 | 4.17 | 130 |
| m16 | 27.1 | 47.2 | 481 | 439 | 34 | 0 | 1.04 | 3.80 | 0.57 | 180 | 3.06 | 10.5 | 5.06 | 112 |
| m14 | 26.1 | 56.7 | 488 | 428 | 34 | 0 | 1.10 | 3.75 | 0.56 | 194 | 3.08 | 10.7 | 6.45 | 115 |
| m27 | 26.1 | 32.5 | 479 | 428 | 33 | 0 | 0.78 | 4.08 | 0.56 | 201 | 2.93 | 10.1 | 5.37 | 104 |
| m43 | 25.7 | 33.2 | 471 | 416 | 33 | 0 | 0.82 | 3.98 | 0.57 | 195 | 3.06 | 10.3 | 6.01 | 130 |
| m42 | 25.5 | 41.8 | 472 | 428 | 33 | 0 | 0.77 | 4.14 | 0.54 | 184 | 2.83 | 10.4 | 5.82 | 105 |
| m56 | 24.7 | 43.3 | 463 | 422 | 33 | 0 | 0.64 | 4.26 | 0.54 | 204 | 2.65 | 10.2 | 8.49 | 111 |
| m51 | 24.4 | 41.6 | 479 | 434 | 33 | 0 | 0.67 | 4.14 | 0.56 | 204 | 2.89 | 10.5 | 10.4 | 123 |
| m13 | 24.4 | 55.9 | 511 | 447 | 34 | 0 | 0.92 | 3.97 | 0.57 | 192 | 2.79 | 10.9 | 8.14 | 112 |
| m31 | 22.9 | 30 | 491 | 447 | 33 | 0 | 0.81 | 4.05 | 0.53 | 181 | 2.90 | 10.2 | 5.58 | 123 |
| m4 | 21.9 | 32.3 | 489 | 446 | 34 | 0 | 0.67 | 4.27 | 0.53 | 179 | 2.64 | 10.6 | 5.98 | 148 |
| m15 | 21.8 | 42.5 | 494 | 445 | 34 | 0 | 0.83 | 4.15 | 0.52 | 184 | 2.74 | 10.3 | 4.24 | 108 |
| m3 | 21.7 | 34.6 | 497 | 448 | 34 | 0 | 0.83 | 4.12 | 0.52 | 194 | 3.01 | 10.4 | 5.48 | 117 |
| m41 | 21.5 | 29 | 478 | 435 | 33 | 0 | 0.71 | 4.36 | 0.48 | 171 | 2.54 | 10.3 | 5.91 | 108 |
| m39 | 21.5 | 28.5 | 481 | 435 | 33 | 0 | 0.65 | 4.26 | 0.55 | 195 | 2.75 | 10.2 | 5.22 | 113 |
| m54 | 21.3 | 31.3 | 487 | 446 | 33 | 0 | 0.68 | 4.40 | 0.47 | 186 | 2.81 | 10.4 | 7.36 | 123 |
| m38 | 21.3 | 36.1 | 510 | 447 | 33 | 0 | 0.70 | 4.20 | 0.53 | 177 | 2.67 | 10.2 | 7 | 115 |
| m53 | 21.2 | 56.7 | 445 | 401 | 33 | 0 | 0.81 | 4.05 | 0.58 | 184 | 3.02 | 10.4 | 6.56 | 127 |
| m44 | 20.7 | 27.6 | 485 | 445 | 33 | 0 | 0.46 | 4.50 | 0.54 | 187 | 2.57 | 10.3 | 6.22 | 121 |
| m33 | 20.5 | 28.2 | 500 | 449 | 33 | 0 | 0.19 | 4.96 | 0.47 | 166 | 2.26 | 10.2 | 7.59 | 116 |
| m17 | 20.3 | 26.4 | 465 | 422 | 34 | 0 | 0.59 | 4.39 | 0.52 | 193 | 2.45 | 10.6 | 7.83 | 155 |
| m29 | 20 | 29.6 | 487 | 440 | 33 | 0 | 0.46 | 4.55 | 0.52 | 174 | 2.50 | 10.3 | 6.23 | 123 |
| m40 | 19.9 | 28.6 | 476 | 431 | 33 | 0 | 0.35 | 4.72 | 0.49 | 168 | 2.41 | 10.7 | 5.54 | 158 |
| m7 | 19.6 | 24.6 | 492 | 447 | 34 | 0 | 0.37 | 4.61 | 0.54 | 187 | 2.47 | 10.8 | 5.88 | 111 |
| m8 | 19.5 | 27.2 | 486 | 446 | 34 | 0 | 0.35 | 4.62 | 0.55 | 226 | 2.51 | 10.7 | 6.01 | 124 |
| m6 | 18.6 | 26.8 | 455 | 417 | 34 | 0 | 0.33 | 4.76 | 0.52 | 187 | 2.36 | 10.7 | 6.86 | 144 |
| m21 | 18.4 | 28.6 | 481 | 440 | 33 | 0 | 0.33 | 4.72 | 0.51 | 168 | 2.45 | 10.8 | 6.39 | 155 |
| m46 | 18.3 | 30.7 | 483 | 445 | 33 | 0 | 0.26 | 4.90 | 0.46 | 172 | 2.21 | 10.4 | 7.42 | 132 |
| m9 | 18.2 | 23.2 | 485 | 446 | 34 | 0 | 0.35 | 4.67 | 0.52 | 191 | 2.57 | 10.6 | 5.82 | 143 |
| m11 | 18.1 | 34.1 | 481 | 423 | 34 | 0 | 0.22 | 4.93 | 0.48 | 174 | 2.25 | 10.5 | 6.40 | 108 |
| m57 | 18 | 25.4 | 484 | 444 | 33 | 0 | 0.19 | 4.87 | 0.52 | 191 | 2.33 | 10.1 | 7.82 | 108 |
| m24 | 16.9 | 35.3 | 478 | 441 | 33 | 0 | 0.48 | 4.58 | 0.50 | 181 | 2.46 | 10.7 | 5.08 | 128 |
| m0 | 16.7 | 23.6 | 488 | 450 | 34 | 0 | 0.22 | 4.88 | 0.50 | 170 | 2.71 | 10.6 | 6.12 | 99.6 |
| m45 | 16.6 | 20.8 | 480 | 438 | 33 | 0 | 0.44 | 4.65 | 0.49 | 166 | 2.44 | 10.2 | 5.60 | 115 |
| m26 | 16.5 | 22.8 | 482 | 441 | 33 | 0 | 0.18 | 4.85 | 0.54 | 180 | 2.17 | 10.5 | 9.20 | 116 |
| m2 | 16.4 | 26.5 | 472 | 431 | 34 | 0 | 0.45 | 4.62 | 0.48 | 181 | 2.36 | 11 | 6.99 | 124 |
| m1 | 15.9 | 36 | 475 | 433 | 34 | 0 | 0.49 | 4.51 | 0.52 | 171 | 2.48 | 10.6 | 6.03 | 125 |
| m32 | 15.5 | 23.8 | 467 | 425 | 33 | 0 | 0.36 | 4.76 | 0.47 | 215 | 2.24 | 10.9 | 7.39 | 132 |
| m28 | 15.5 | 26.5 | 481 | 438 | 33 | 0 | 0.26 | 4.84 | 0.50 | 190 | 2.39 | 10.2 | 5.41 | 111 |
| m19 | 14.4 | 21.9 | 473 | 436 | 34 | 0 | 0.12 | 5.01 | 0.50 | 163 | 2.21 | 10.9 | 7.44 | 108 |
| m30 | 13.5 | 20 | 448 | 409 | 33 | 0 | 0.045 | 5.25 | 0.43 | 170 | 2.13 | 10.8 | 6.17 | 117 |
| m23 | 13.4 | 24.2 | 477 | 443 | 33 | 0 | 0.22 | 4.90 | 0.48 | 165 | 2.21 | 10.6 | 9.49 | 127 |
| m10 | 12.7 | 24.4 | 471 | 436 | 34 | 0 | 0.13 | 5.09 | 0.45 | 174 | 2.08 | 10.5 | 7.59 | 109 |
