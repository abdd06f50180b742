# A third of a second morning with the lab's own images at 5b33b4fd, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-at-0.4.0.md#the-labs-own-images). Only the names of the machines and of their two network relays are changed.
The array was checked after the records were saved.

### How long it took

The records end at 499 s. Of 1333 desktops 1333 were ready, and 0 count with their waits so far. Of 99041897 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 222 | 8.25 | 26.9 |
| That of the median desktop | 36.4 | 8.25 | 4.41 |
| Until all desktops were ready | 491 | 331 | 1.48 |
| Until all their writes were logged | 494 | 331 | 1.49 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 21 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1755 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 299 s, and would then be ready in 31.3 s. In whole ops the array needs 0.71 s to give each block of the images that was read, and 78.9 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 292 | 299 | 299 | 0.46 |
| Machines: all their desktops are ready | 350 | 371 | 491 | 119 |
| Machines: all their writes are logged | 353 | 375 | 494 | 119 |
| The drain has ended | 497 | 497 | 497 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 220 | 346 | 491 | 145 |
| Desktops: ready, from their own power-on | 61.9 | 102 | 341 | 239 |
| Desktops: the storage wait in that | 36.4 | 73.8 | 303 | 230 |
| Desktops: their longest stall | 0.28 | 0.55 | 7.37 | 6.82 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 99041897 | 0.14 | 10.6 | 46.9 | 7382 |
| Writes | 6143576 | 4 | 47.7 | 133 | 4865 |
| Flushes | 363909 | 0.24 | 9.24 | 24.2 | 152 |
| Attaches | 1333 | 221 | 1015 | 2382 | 2634 |
| How late the generators sent | 105549382 | 0.022 | 1 | 4.33 | 103 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 47.7 | 37 | 257 |
| Attaching and opening | 0.30 | 0.26 | 0.93 |
| Reads that took under 0.25 ms | 3.71 | 3.84 | 2.21 |
| Up to 1 ms | 4.11 | 4.22 | 5.06 |
| Up to 4 ms | 5.27 | 4.04 | 18.4 |
| Up to 33 ms | 6.55 | 3.18 | 63.5 |
| Longer | 2.11 | 1.26 | 28.6 |
| Writes and flushes | 25.7 | 20.2 | 138 |
| **Its machine during its boot:** cores stolen | 1.07 | 0.91 | 3.59 |
| Cores idle | 2.79 | 2.86 | 1 |
| Received, MB/s | 77.5 | 81.7 | 45.3 |
| Round trip, median, ms | 6.13 | 4.76 | 34.1 |

Half of the slowest 1% had powered on after 117 s, and 90% after 213 s: 11 on m0, 3 on m46.

### The machines' time, until 90% had their desktops ready (371 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 46 | 23.5 | 139 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.54 | 0.52 | 0.49 | 0.50 |
| In the kernel for them, which includes sending | 1.06 | 0.98 | 1.02 | 1.70 |
| In interrupts, which includes receiving | 0.20 | 0.19 | 0.17 | 0.25 |
| Stolen by other virtual machines | 1.05 | 0.26 | 2.67 | 0.50 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.001 | 0.014 |
| Idle | 3.15 | 4.07 | 1.63 | 5.05 |
| **Cores used by array** | 0 | 0 | 0 | 0.81 |
| Of that, in the kernel | 0 | 0 | 0 | 0.48 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.008 | 0.069 |
| Of that, in the kernel | 0.004 | 0.003 | 0.006 | 0.020 |
| **Cores used by daemons** | 0.87 | 0.77 | 0.96 | 0 |
| Of that, in the kernel | 0.43 | 0.37 | 0.51 | 0 |
| Of that, threads named `background` | 0.020 | 0.016 | 0.026 | 0 |
| Of that, threads named `blockpool` | 0.45 | 0.43 | 0.43 | 0 |
| Of that, threads named `bulk` | 0.22 | 0.19 | 0.24 | 0 |
| Of that, threads named `hits` | 0.15 | 0.11 | 0.23 | 0 |
| **Cores used by generators** | 0.24 | 0.20 | 0.28 | 0 |
| Of that, in the kernel | 0.18 | 0.14 | 0.22 | 0 |
| **Cores used by kernel** | 0.16 | 0.16 | 0.15 | 0.45 |
| Of that, in the kernel | 0.16 | 0.16 | 0.15 | 0.45 |
| **Cores used by the tunnel** | 0.35 | 0.34 | 0.35 | 0.57 |
| Of that, in the kernel | 0.27 | 0.25 | 0.27 | 0.45 |
| **Cores used by the relay under the tunnel** | 0.30 | 0.28 | 0.32 | 0.64 |
| Of that, in the kernel | 0.29 | 0.27 | 0.30 | 0.61 |
| Threads of daemons that wait for a core | 0.50 | 0.19 | 1.49 | 0 |
| Threads of generators that wait for a core | 0.11 | 0.048 | 0.26 | 0 |
| Thousands of switches between threads a second | 36.7 | 44.2 | 23 | 63.9 |
| **Sent, MB/s** | 64.1 | 61.3 | 67.7 | 7.57 |
| Received, MB/s | 59.7 | 63.1 | 48.7 | 254 |
| TCP segments sent again, a second | 0.10 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 4.73 | 3.43 | 9.50 | 3.95 |
| Round trip, median, ms | 5.75 | 3.02 | 18.3 | 3.89 |
| Round trip, the slowest 1%, ms | 104 | 70.8 | 270 | 67.7 |

### The cluster, until all writes were logged (494 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 2893 |
| In whole blocks: already on their host | 2927 |
| Waited for from another host | 96.2 |
| Waited for from the array | 0.11 |
| Sent between hosts for the pool, GB | 1240 |
| The same, % of what was read | 42.9 |
| Written by desktops, GB | 103 |
| Sent between hosts for the logs, GB | 105 |
| Messages between hosts, millions | 54.8 |
| Messages dropped | 536 |
| Links that broke or could not be made | 441 |
| Homes passed by | 412 |
| Directory entries moved, millions | 2.18 |
| Peers replaced | 38 |
| Takeovers, of which each attach and each close is one | 4040 |
| The daemons' CPU for a request, µs | 190 |
| The oldest unlogged write, s | 10.4 |
| Read from the array, GB | 2.57 |
| Written to the array, GB | 94.7 |
| The array was busy, % | 17.8 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 42 | 32.7 | 222 | 4.39 | 37.3 | 0.92 | 1.88 | 9.40 | 231 | 1587 | 0.60 | 6.39 | 0 | 0 |
| 42 to 83 | 38.9 | 269 | 5.56 | 60.6 | 1.19 | 3.34 | 21.9 | 554 | 3736 | 0.96 | 7.08 | 0 | 1 |
| 83 to 125 | 39.1 | 303 | 6.19 | 148 | 1.22 | 3.73 | 27 | 711 | 4573 | 0.98 | 9.49 | 37 | 10 |
| 125 to 166 | 37.3 | 265 | 6.20 | 192 | 1.13 | 3.92 | 28.3 | 713 | 4815 | 1.02 | 10.3 | 351 | 1 |
| 166 to 208 | 37 | 233 | 6.22 | 110 | 1.09 | 3.95 | 26.8 | 679 | 4572 | 0.97 | 7.87 | 0 | 0 |
| 208 to 249 | 35.7 | 224 | 6.52 | 147 | 1.08 | 3.78 | 24.7 | 630 | 4203 | 0.92 | 10.4 | 2 | 4 |
| 249 to 291 | 36.7 | 193 | 7.04 | 184 | 1.08 | 4 | 26.8 | 715 | 4523 | 1.08 | 9.75 | 4 | 8 |
| 291 to 332 | 30.2 | 158 | 6.59 | 192 | 1.04 | 3.62 | 28.1 | 795 | 4620 | 0.63 | 8.48 | 15 | 8 |
| 332 to 374 |  |  | 7.85 | 97.1 | 0.72 | 1.25 | 14.2 | 556 | 1815 | 0.100 | 7.52 | 3 | 6 |
| 374 to 416 |  |  | 13 | 33.6 | 0.35 | 0.20 | 2.54 | 81.7 | 357 | 0.086 | 6.60 | 0 | 0 |
| 416 to 457 |  |  | 11.6 | 27 | 0.32 | 0.12 | 1.23 | 30.5 | 193 | 0.029 | 6.54 | 0 | 0 |
| 457 to 499 |  |  | 8.20 | 18.2 | 0.24 | 0.040 | 1.62 | 98.7 | 77.2 | 0 | 6.12 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m0 | 211 | 303 | 491 | 299 | 23 | 0 | 3.06 | 1.62 | 0.84 | 192 | 34.4 | 71.6 | 44.7 | 9.97 |
| m55 | 183 | 219 | 458 | 275 | 22 | 0 | 2.70 | 1.33 | 1.16 | 181 | 19.7 | 62.5 | 43.5 | 7.52 |
| m46 | 176 | 267 | 462 | 297 | 22 | 0 | 2.98 | 1.19 | 1.09 | 179 | 23.4 | 65.7 | 42.6 | 10.4 |
| m54 | 99.4 | 132 | 386 | 272 | 22 | 0 | 2.74 | 1.59 | 0.90 | 189 | 10.8 | 69.7 | 53.8 | 6.55 |
| m21 | 98.9 | 198 | 348 | 295 | 22 | 0 | 2.43 | 1.93 | 0.94 | 175 | 14.4 | 75.1 | 49.5 | 6.53 |
| m56 | 65.6 | 83.4 | 368 | 253 | 22 | 0 | 2.10 | 2.14 | 0.85 | 202 | 7.33 | 61.7 | 57.8 | 6.50 |
| m19 | 60.9 | 85.9 | 359 | 288 | 22 | 0 | 1.86 | 2.24 | 0.96 | 176 | 6.84 | 69.2 | 57.8 | 6.23 |
| m48 | 60.5 | 92.7 | 358 | 296 | 22 | 0 | 2.20 | 2.21 | 0.80 | 190 | 8.12 | 72.9 | 56.2 | 6.82 |
| m5 | 57.6 | 78 | 351 | 299 | 23 | 0 | 1.81 | 2.48 | 0.87 | 184 | 7.45 | 60.6 | 59.6 | 6.54 |
| m37 | 52.4 | 70.9 | 364 | 293 | 22 | 0 | 0.66 | 2.80 | 1.24 | 177 | 5.14 | 71.3 | 64.1 | 6.46 |
| m31 | 52.2 | 80.3 | 366 | 299 | 22 | 0 | 1.20 | 2.93 | 0.91 | 173 | 5.39 | 68.6 | 53.7 | 7.25 |
| m34 | 51.4 | 91 | 394 | 298 | 22 | 0 | 1.49 | 2.64 | 0.91 | 176 | 6.32 | 69.6 | 56.8 | 6.79 |
| m23 | 47.2 | 54.1 | 358 | 287 | 22 | 0 | 1.51 | 2.70 | 0.86 | 176 | 5.31 | 68.5 | 56.1 | 6.20 |
| m33 | 45.9 | 55.4 | 364 | 292 | 22 | 0 | 0.76 | 3 | 1.09 | 178 | 4.86 | 66.4 | 57.5 | 6.98 |
| m17 | 45.9 | 68.5 | 362 | 299 | 22 | 0 | 1.92 | 2.25 | 0.85 | 231 | 6.68 | 75.2 | 55.9 | 6.20 |
| m51 | 45.3 | 60.5 | 371 | 299 | 22 | 0 | 1.69 | 2.45 | 0.86 | 214 | 6.04 | 61.3 | 55.4 | 6.54 |
| m58 | 43 | 80.1 | 341 | 288 | 22 | 0 | 1.18 | 2.78 | 0.96 | 172 | 5.37 | 61.1 | 55.3 | 6.43 |
| m36 | 42.9 | 65.5 | 350 | 275 | 22 | 0 | 1.21 | 2.95 | 0.85 | 191 | 5 | 68.7 | 60 | 6.84 |
| m53 | 42.7 | 69.8 | 365 | 286 | 22 | 0 | 0.40 | 3.61 | 0.93 | 178 | 3.49 | 68.8 | 64.3 | 6.24 |
| m16 | 41.7 | 59.2 | 344 | 292 | 22 | 0 | 0.56 | 3.61 | 0.87 | 191 | 4.15 | 59.3 | 63.1 | 6.28 |
| m18 | 41.5 | 49.4 | 350 | 288 | 22 | 0 | 1.07 | 2.94 | 0.95 | 191 | 5.11 | 65.5 | 55.4 | 6.59 |
| m4 | 41.2 | 55.8 | 369 | 299 | 23 | 0 | 0.97 | 3.22 | 0.87 | 179 | 4.60 | 62.4 | 64.7 | 6.28 |
| m25 | 39.4 | 48.7 | 368 | 293 | 22 | 0 | 1.24 | 2.84 | 0.88 | 220 | 5.04 | 55.9 | 53.6 | 6.23 |
| m35 | 38.3 | 58.7 | 359 | 296 | 22 | 0 | 0.99 | 3.21 | 0.85 | 178 | 4.04 | 65.6 | 65.7 | 6.28 |
| m9 | 37.8 | 47 | 350 | 294 | 23 | 0 | 0.81 | 3.29 | 0.91 | 190 | 3.96 | 63 | 64.5 | 6.56 |
| m12 | 36.7 | 84.7 | 355 | 295 | 23 | 0 | 1.42 | 2.85 | 0.86 | 169 | 5.34 | 66.9 | 61 | 6.59 |
| m3 | 36.6 | 63.8 | 328 | 279 | 23 | 0 | 1.25 | 3.07 | 0.81 | 190 | 4.35 | 76.8 | 62.2 | 6.14 |
| m13 | 36.4 | 105 | 388 | 280 | 22 | 0 | 1.69 | 2.40 | 0.94 | 204 | 7.60 | 65.1 | 53 | 8.23 |
| m32 | 35.2 | 61 | 364 | 283 | 22 | 0 | 1.01 | 3.25 | 0.80 | 193 | 3.93 | 61.2 | 64.3 | 6.87 |
| m1 | 35.1 | 48.7 | 315 | 257 | 23 | 0 | 0.90 | 3.13 | 0.93 | 189 | 4.36 | 70.5 | 63.8 | 6.14 |
| m26 | 34.7 | 49.2 | 353 | 298 | 22 | 0 | 0.62 | 3.53 | 0.86 | 208 | 3.59 | 61.2 | 63 | 6.45 |
| m8 | 34 | 40.5 | 339 | 293 | 23 | 0 | 0.43 | 3.74 | 0.85 | 186 | 3.32 | 61.5 | 62.9 | 6.39 |
| m41 | 34 | 53.6 | 370 | 290 | 22 | 0 | 1.36 | 2.96 | 0.81 | 183 | 5.47 | 64.1 | 50.9 | 6.94 |
| m47 | 33.8 | 47.3 | 352 | 296 | 22 | 0 | 0.66 | 3.48 | 0.86 | 209 | 3.53 | 63.3 | 67 | 6.29 |
| m20 | 32.8 | 42.4 | 346 | 287 | 22 | 0 | 0.63 | 3.62 | 0.81 | 176 | 3.54 | 63.4 | 64.2 | 6.15 |
| m39 | 31.9 | 44.1 | 350 | 299 | 22 | 0 | 0.74 | 3.56 | 0.80 | 178 | 3.59 | 62.5 | 58.1 | 6.31 |
| m6 | 31.9 | 50.3 | 345 | 297 | 23 | 0 | 0.66 | 3.61 | 0.92 | 198 | 3.86 | 72.4 | 66.1 | 7.54 |
| m7 | 31.4 | 56.7 | 318 | 268 | 23 | 0 | 0.74 | 3.50 | 0.85 | 198 | 3.52 | 58.8 | 56.4 | 6.51 |
| m14 | 31 | 59.4 | 348 | 299 | 22 | 0 | 1.02 | 3 | 0.93 | 199 | 5.21 | 65.2 | 65.3 | 6.47 |
| m27 | 30.2 | 37.3 | 353 | 296 | 22 | 0 | 0.57 | 3.50 | 0.90 | 210 | 3.51 | 67 | 65.8 | 6.13 |
| m59 | 29.6 | 76.3 | 337 | 289 | 22 | 0 | 1.03 | 3.18 | 0.86 | 184 | 4.82 | 57.2 | 61.9 | 6.71 |
| m22 | 29.5 | 63.1 | 325 | 277 | 22 | 0 | 0.98 | 3.29 | 0.81 | 195 | 4.49 | 64.4 | 63.9 | 6.21 |
| m15 | 29.4 | 37.6 | 350 | 296 | 22 | 0 | 0.29 | 4.01 | 0.80 | 193 | 2.96 | 62.5 | 65.7 | 7 |
| m38 | 28.7 | 47 | 338 | 291 | 22 | 0 | 0.70 | 3.63 | 0.77 | 176 | 3.47 | 62.3 | 58.3 | 6.09 |
| m49 | 28.4 | 59 | 343 | 287 | 22 | 0 | 0.92 | 3.26 | 0.87 | 173 | 4.14 | 53.6 | 65.4 | 6.32 |
| m43 | 28.1 | 32.7 | 349 | 297 | 22 | 0 | 0.59 | 3.58 | 0.87 | 202 | 3.59 | 61.4 | 57.9 | 6.35 |
| m10 | 27.8 | 54 | 344 | 298 | 23 | 0 | 0.61 | 3.79 | 0.75 | 180 | 3.35 | 58.5 | 65 | 10.3 |
| m11 | 27.7 | 42.6 | 341 | 293 | 23 | 0 | 0.60 | 3.69 | 0.82 | 184 | 3.48 | 55.1 | 63.7 | 6.21 |
| m2 | 27.2 | 37.9 | 341 | 293 | 23 | 0 | 0.40 | 3.94 | 0.77 | 172 | 3.01 | 61 | 65.3 | 6.33 |
| m45 | 27.2 | 37.3 | 343 | 292 | 22 | 0 | 0.58 | 3.79 | 0.77 | 168 | 3.25 | 62 | 62.5 | 7 |
| m44 | 27.1 | 33.3 | 323 | 274 | 22 | 0 | 0.34 | 3.81 | 0.84 | 200 | 3.11 | 59.7 | 54.8 | 6.07 |
| m29 | 26.8 | 50.7 | 349 | 291 | 22 | 0 | 0.70 | 3.63 | 0.82 | 176 | 3.56 | 66.3 | 52.9 | 6.46 |
| m30 | 26.3 | 36.7 | 340 | 286 | 22 | 0 | 0.11 | 4.36 | 0.71 | 177 | 2.75 | 58 | 63.9 | 6.18 |
| m40 | 26.3 | 36.2 | 336 | 289 | 22 | 0 | 0.54 | 3.83 | 0.76 | 171 | 3.33 | 56.2 | 64.6 | 6.39 |
| m52 | 25.4 | 39 | 349 | 293 | 22 | 0 | 0.32 | 3.97 | 0.80 | 194 | 3.12 | 60.3 | 68.7 | 6.46 |
| m57 | 24.9 | 55.6 | 338 | 283 | 22 | 0 | 0.23 | 4.06 | 0.78 | 191 | 3.16 | 53.7 | 63.5 | 6.13 |
| m50 | 24.8 | 28.5 | 350 | 298 | 22 | 0 | 0.26 | 4.03 | 0.79 | 187 | 3.13 | 65.7 | 67.3 | 6.42 |
| m28 | 22.8 | 42.3 | 301 | 255 | 22 | 0 | 0.33 | 3.97 | 0.79 | 195 | 3.11 | 59.9 | 58 | 6.39 |
| m24 | 22.8 | 32.6 | 343 | 299 | 22 | 0 | 0.15 | 4.25 | 0.74 | 170 | 2.74 | 63.3 | 60.7 | 6.67 |
| m42 | 19.9 | 33.4 | 351 | 292 | 22 | 0 | 0.23 | 4.13 | 0.76 | 170 | 2.87 | 65.2 | 60.2 | 6.51 |
