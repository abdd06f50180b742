# A third of a second morning with the lab's own images at 413b4366, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-at-0.4.0.md#the-labs-own-images). Only the names of the machines and of their two network relays are changed.

### How long it took

The records end at 508 s. Of 1333 desktops 1322 were ready, and 11 count with their waits so far. Of 98987945 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 271 | 8.85 | 30.6 |
| That of the median desktop | 52.4 | 8.85 | 5.92 |
| Until all desktops were ready | never | 331 |  |
| Until all their writes were logged | never | 331 |  |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 38 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1690 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 299 s, and would then be ready in 31.8 s. In whole ops the array needs 4.13 s to give each block of the images that was read, and 78.8 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 292 | 299 | 299 | 0.46 |
| Machines: all their desktops are ready | 359 | 392 | never |  |
| Machines: all their writes are logged | never | never | never |  |
| The drain has ended | never | never | never |  |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 238 | 357 | never |  |
| Desktops: ready, from their own power-on | 77.5 | 134 | 410 | 277 |
| Desktops: the storage wait in that | 52.4 | 105 | 376 | 270 |
| Desktops: their longest stall | 0.53 | 0.93 | 6.89 | 5.96 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 98987945 | 0.18 | 12.2 | 86.5 | 3976 |
| Writes | 6134602 | 4.06 | 83.9 | 217 | 6912 |
| Flushes | 363367 | 0.18 | 6.42 | 18.7 | 180 |
| Attaches | 1333 | 283 | 1191 | 2466 | 2701 |
| How late the generators sent | 105485922 | 0.021 | 0.91 | 4.26 | 66.8 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 63.5 | 52.8 | 322 |
| Attaching and opening | 0.37 | 0.33 | 1.03 |
| Reads that took under 0.25 ms | 3.81 | 3.98 | 1.33 |
| Up to 1 ms | 4.76 | 4.65 | 6.81 |
| Up to 4 ms | 5.73 | 4.51 | 23 |
| Up to 33 ms | 6.97 | 4.24 | 75.8 |
| Longer | 6.17 | 5.53 | 30.5 |
| Writes and flushes | 35.7 | 29.5 | 184 |
| **Its machine during its boot:** cores stolen | 0.93 | 0.78 | 3.06 |
| Cores idle | 2.91 | 3.02 | 1.11 |
| Received, MB/s | 113 | 117 | 67.1 |
| Round trip, median, ms | 10.5 | 8.37 | 55.4 |

Half of the slowest 1% had powered on after 88 s, and 90% after 187 s: 14 on m55.

### The machines' time, until 90% had their desktops ready (392 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 61.6 | 31.1 | 156 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.51 | 0.46 | 0.50 | 0.28 |
| In the kernel for them, which includes sending | 1.10 | 0.95 | 1.16 | 1 |
| In interrupts, which includes receiving | 0.22 | 0.22 | 0.20 | 0.20 |
| Stolen by other virtual machines | 0.93 | 0.27 | 2.34 | 1.91 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.008 |
| Idle | 3.25 | 4.10 | 1.81 | 4.62 |
| **Cores used by array** | 0 | 0 | 0 | 0.44 |
| Of that, in the kernel | 0 | 0 | 0 | 0.29 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.007 | 0.086 |
| Of that, in the kernel | 0.004 | 0.003 | 0.006 | 0.027 |
| **Cores used by daemons** | 0.80 | 0.68 | 0.92 | 0 |
| Of that, in the kernel | 0.42 | 0.34 | 0.51 | 0 |
| Of that, threads named `blockpool` | 0.44 | 0.37 | 0.52 | 0 |
| Of that, threads named `bulk` | 0.25 | 0.21 | 0.28 | 0 |
| Of that, threads named `heap` | 0.069 | 0.059 | 0.088 | 0 |
| **Cores used by generators** | 0.22 | 0.18 | 0.26 | 0 |
| Of that, in the kernel | 0.16 | 0.13 | 0.20 | 0 |
| **Cores used by kernel** | 0.17 | 0.17 | 0.17 | 0.29 |
| Of that, in the kernel | 0.17 | 0.17 | 0.17 | 0.29 |
| **Cores used by the tunnel** | 0.40 | 0.37 | 0.41 | 0.36 |
| Of that, in the kernel | 0.31 | 0.28 | 0.32 | 0.29 |
| **Cores used by the relay under the tunnel** | 0.33 | 0.29 | 0.35 | 0.44 |
| Of that, in the kernel | 0.31 | 0.27 | 0.34 | 0.43 |
| Threads of daemons that wait for a core | 0.28 | 0.13 | 0.61 | 0 |
| Threads of generators that wait for a core | 0.090 | 0.041 | 0.20 | 0 |
| Thousands of switches between threads a second | 33.7 | 41.5 | 20.3 | 41.3 |
| **Sent, MB/s** | 89.6 | 92.2 | 82 | 16.1 |
| Received, MB/s | 87.6 | 85.9 | 76.6 | 113 |
| TCP segments sent again, a second | 1.14 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 3.68 | 3.19 | 7.34 | 3.09 |
| Round trip, median, ms | 8.50 | 4.14 | 27.1 | 9.03 |
| Round trip, the slowest 1%, ms | 172 | 142 | 318 | 161 |

### The cluster, until all writes were logged (508 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 2891 |
| In whole blocks: already on their host | 2925 |
| Waited for from another host | 94.8 |
| Waited for from the array | 0.25 |
| Sent between hosts for the pool, GB | 1959 |
| The same, % of what was read | 67.8 |
| Written by desktops, GB | 103 |
| Sent between hosts for the logs, GB | 110 |
| Messages between hosts, millions | 74.9 |
| Messages dropped | 36 |
| Links that broke or could not be made | 69 |
| Homes passed by | 2467 |
| Directory entries moved, millions | 8.98 |
| Peers replaced |  |
| Takeovers, of which each attach and each close is one | 2897 |
| The daemons' CPU for a request, µs | 183 |
| The oldest unlogged write, s | 412 |
| Read from the array, GB | 6.15 |
| Written to the array, GB | 47.3 |
| The array was busy, % | 9.37 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 42 | 51.3 | 319 | 6.70 | 144 | 0.98 | 3.31 | 15.1 | 1766 | 1164 | 0.49 | 7.26 | 252 |  |
| 42 to 85 | 57.3 | 376 | 8.63 | 181 | 0.95 | 6.72 | 20 | 614 | 3193 | 1.83 | 15.1 | 195 |  |
| 85 to 127 | 53.8 | 348 | 9.36 | 197 | 0.92 | 6.77 | 16.6 | 504 | 2695 | 6.77 | 56.3 | 260 |  |
| 127 to 169 | 53.9 | 328 | 8.95 | 241 | 0.86 | 6.27 | 18.9 | 586 | 3102 | 11.8 | 96.4 | 455 |  |
| 169 to 212 | 54.5 | 292 | 9.03 | 217 | 0.95 | 5.83 | 13.6 | 369 | 2270 | 17.9 | 135 | 217 |  |
| 212 to 254 | 50.8 | 244 | 9.06 | 205 | 1 | 5.76 | 9.59 | 248 | 1612 | 25.7 | 177 | 437 |  |
| 254 to 296 | 44.5 | 215 | 8.93 | 185 | 1.02 | 5.48 | 2.70 | 91.6 | 414 | 36.8 | 220 | 324 |  |
| 296 to 339 | 33.8 | 145 | 8.71 | 181 | 0.98 | 4.31 | 3.20 | 91.9 | 501 | 46.3 | 264 | 222 |  |
| 339 to 381 |  |  | 8.39 | 115 | 0.79 | 1.39 | 3.19 | 61.7 | 465 | 49.5 | 302 | 71 |  |
| 381 to 423 |  |  | 17.4 | 101 | 0.46 | 0.27 | 3.08 | 39.5 | 537 | 49.9 | 345 | 28 |  |
| 423 to 466 |  |  | 15.8 | 62.6 | 0.37 | 0.099 | 3.50 | 46.4 | 634 | 49.8 | 387 | 1 |  |
| 466 to 508 |  |  | 29 | 100 | 0.40 | 0.042 | 3.04 | 50.8 | 540 | 49.3 | 412 | 5 |  |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m55 | 292 | 376 | never | 275 | 22 | 0 | 3.02 | 1.19 | 1 | 172 | 58.7 | 57.9 | 59.8 | 301 |
| m5 | 154 | 222 | 476 | 299 | 23 | 0 | 2.89 | 1.46 | 0.86 | 184 | 24.3 | 80 | 79.8 | 295 |
| m13 | 136 | 200 | 424 | 280 | 22 | 0 | 2 | 2.05 | 0.91 | 203 | 19.8 | 84.1 | 81.3 | 304 |
| m48 | 135 | 192 | 465 | 296 | 22 | 0 | 2.96 | 1.52 | 0.77 | 189 | 20.4 | 88.1 | 73.4 | 309 |
| m54 | 121 | 234 | 340 | 272 | 22 | 0 | 1.97 | 2.31 | 0.88 | 195 | 24.5 | 86 | 75.2 | 310 |
| m58 | 96.9 | 139 | 392 | 288 | 22 | 0 | 1.21 | 2.34 | 1.10 | 178 | 14.8 | 95.8 | 90.2 | 306 |
| m35 | 95.4 | 155 | 402 | 296 | 22 | 0 | 1.82 | 2.34 | 0.83 | 179 | 11.2 | 90.5 | 90.8 | 309 |
| m37 | 89.3 | 157 | 391 | 293 | 22 | 0 | 0.74 | 2.54 | 1.23 | 175 | 10.8 | 98.4 | 92.6 | 312 |
| m34 | 88 | 127 | 382 | 298 | 22 | 0 | 1.34 | 2.59 | 0.96 | 176 | 10.7 | 92.1 | 85.9 | 275 |
| m36 | 80.4 | 120 | 369 | 275 | 22 | 0 | 1.63 | 2.44 | 0.83 | 193 | 9.21 | 94.9 | 81.6 | 277 |
| m49 | 76.8 | 120 | 365 | 287 | 22 | 0 | 1.06 | 2.94 | 0.92 | 174 | 7.88 | 82.3 | 83 | 287 |
| m14 | 75.6 | 104 | 374 | 299 | 22 | 0 | 1.26 | 2.43 | 1.10 | 202 | 12.3 | 98 | 98.1 | 297 |
| m4 | 70.6 | 119 | 392 | 299 | 23 | 0 | 1.90 | 2.21 | 0.87 | 183 | 12.6 | 91.4 | 88.2 | 305 |
| m18 | 69.8 | 99.9 | 370 | 288 | 22 | 0 | 1.42 | 2.55 | 0.89 | 191 | 10.2 | 90.9 | 88.5 | 288 |
| m47 | 68.6 | 116 | 382 | 296 | 22 | 0 | 0.84 | 3.37 | 0.78 | 196 | 6.37 | 84.3 | 90.3 | 215 |
| m12 | 68 | 166 | 369 | 295 | 23 | 0 | 1.42 | 2.70 | 0.88 | 184 | 10.8 | 97.7 | 88 | 279 |
| m51 | 65.2 | 80.4 | 376 | 299 | 22 | 0 | 1.50 | 2.56 | 0.84 | 209 | 8.50 | 85.7 | 88.1 | 313 |
| m59 | 64.3 | 88.5 | 366 | 289 | 22 | 0 | 1.42 | 2.81 | 0.77 | 184 | 7.90 | 80.6 | 92.4 | 263 |
| m9 | 60.4 | 105 | 354 | 294 | 23 | 0 | 0.70 | 3.35 | 0.87 | 184 | 5.72 | 100 | 94.1 | 307 |
| m16 | 58 | 108 | 353 | 292 | 22 | 0 | 0.60 | 3.59 | 0.77 | 186 | 6.36 | 87.2 | 90.3 | 282 |
| m7 | 57.4 | 84.5 | 338 | 268 | 23 | 0 | 0.82 | 3.19 | 0.91 | 199 | 6.77 | 87.4 | 81.4 | 259 |
| m50 | 57.4 | 109 | 404 | 298 | 22 | 0 | 1.46 | 2.78 | 0.76 | 190 | 8.72 | 97.1 | 83.5 | 235 |
| m19 | 57.4 | 85.8 | 364 | 288 | 22 | 0 | 1.06 | 2.90 | 0.94 | 187 | 8.27 | 92 | 101 | 281 |
| m6 | 55.8 | 87.6 | 362 | 297 | 23 | 0 | 0.54 | 3.46 | 0.93 | 198 | 7.01 | 92.9 | 97 | 247 |
| m56 | 54.7 | 82.8 | 318 | 253 | 22 | 0 | 0.39 | 3.82 | 0.77 | 205 | 5.30 | 88 | 90.2 | 177 |
| m25 | 53.3 | 91.4 | 368 | 293 | 22 | 0 | 1.42 | 2.57 | 0.85 | 200 | 8.61 | 83.5 | 79.5 | 282 |
| m38 | 51.8 | 93.3 | 361 | 291 | 22 | 0 | 1.01 | 3.27 | 0.74 | 183 | 5.91 | 93.6 | 82.2 | 301 |
| m11 | 51 | 73.6 | 353 | 293 | 23 | 0 | 0.24 | 4.10 | 0.71 | 174 | 3.95 | 86.7 | 88.6 | 200 |
| m10 | 50 | 85.6 | 356 | 298 | 23 | 0 | 0.73 | 3.57 | 0.74 | 184 | 5.42 | 89.9 | 92.6 | 185 |
| m39 | 49.1 | 98.6 | 388 | 299 | 22 | 0 | 1.17 | 2.97 | 0.83 | 184 | 8.85 | 87.7 | 85.6 | 203 |
| m53 | 48.1 | 71.2 | 356 | 286 | 22 | 0 | 0.59 | 3.34 | 0.90 | 175 | 6.09 | 99.8 | 93 | 270 |
| m52 | 47.4 | 82.5 | 354 | 293 | 22 | 0 | 0.47 | 3.73 | 0.75 | 195 | 5.21 | 79.5 | 99 | 226 |
| m8 | 46.6 | 101 | 341 | 293 | 23 | 0 | 0.63 | 3.49 | 0.83 | 206 | 5.65 | 91.8 | 85 | 226 |
| m43 | 46.5 | 67.9 | 350 | 297 | 22 | 0 | 0.99 | 3.15 | 0.81 | 196 | 6.84 | 85.5 | 75.1 | 194 |
| m57 | 46 | 71 | 359 | 283 | 22 | 0 | 0.12 | 4.20 | 0.72 | 192 | 3.92 | 91.5 | 95.2 | 163 |
| m2 | 45.7 | 63.1 | 363 | 293 | 23 | 0 | 1.08 | 3.24 | 0.71 | 180 | 6.16 | 89 | 89.6 | 163 |
| m17 | 45.5 | 89.1 | 368 | 299 | 22 | 0 | 0.56 | 3.69 | 0.74 | 204 | 5.07 | 96.8 | 85.9 | 238 |
| m41 | 45.5 | 70 | 385 | 290 | 22 | 0 | 1.10 | 3.18 | 0.75 | 177 | 8.03 | 82.4 | 89 | 264 |
| m1 | 44.6 | 69.6 | 344 | 257 | 23 | 0 | 0.72 | 3.47 | 0.76 | 173 | 5.21 | 91.4 | 87.4 | 232 |
| m3 | 44.4 | 81 | 344 | 279 | 23 | 0 | 0.67 | 3.59 | 0.74 | 199 | 5.58 | 94 | 103 | 222 |
| m0 | 43.6 | 75.6 | 356 | 299 | 23 | 0 | 0.74 | 3.43 | 0.81 | 174 | 5.97 | 93.7 | 87.1 | 296 |
| m33 | 43.3 | 62.8 | 352 | 292 | 22 | 0 | 0.008 | 4.63 | 0.54 | 161 | 3.37 | 85.7 | 92.6 | 158 |
| m15 | 41.1 | 68.1 | 383 | 296 | 22 | 0 | 0.59 | 3.57 | 0.77 | 200 | 5.40 | 89.2 | 95 | 192 |
| m32 | 41.1 | 68.2 | 350 | 283 | 22 | 0 | 0.49 | 3.84 | 0.69 | 218 | 4.79 | 89.6 | 92.9 | 258 |
| m24 | 40.9 | 78.8 | 345 | 299 | 22 | 0 | 0.64 | 3.69 | 0.71 | 171 | 4.99 | 91.7 | 82.7 | 271 |
| m40 | 40.7 | 70 | 344 | 289 | 22 | 0 | 0.45 | 3.87 | 0.72 | 170 | 4.57 | 82.1 | 94.4 | 181 |
| m23 | 40.6 | 68.8 | 353 | 287 | 22 | 0 | 0.65 | 3.73 | 0.67 | 176 | 4.72 | 88.5 | 82.1 | 191 |
| m22 | 40.1 | 64 | 364 | 277 | 22 | 0 | 0.64 | 3.55 | 0.76 | 193 | 5.30 | 82.1 | 90.3 | 192 |
| m44 | 38.9 | 57.7 | 354 | 274 | 22 | 0 | 0.49 | 3.55 | 0.84 | 187 | 4.64 | 85.8 | 86.8 | 244 |
| m27 | 37.7 | 61.8 | 343 | 296 | 22 | 0 | 0.43 | 3.68 | 0.79 | 205 | 4.64 | 97.2 | 89.9 | 171 |
| m46 | 37.6 | 72.8 | 349 | 297 | 22 | 0 | 0.52 | 3.94 | 0.62 | 174 | 4.43 | 84 | 97.3 | 188 |
| m28 | 33.4 | 44.8 | 310 | 255 | 22 | 0 | 0.20 | 4.07 | 0.73 | 183 | 4.23 | 92.9 | 88 | 215 |
| m20 | 33 | 57.3 | 339 | 287 | 22 | 0 | 0.48 | 3.85 | 0.71 | 174 | 4.51 | 91.4 | 80.3 | 224 |
| m29 | 33 | 53.8 | 331 | 291 | 22 | 0 | 0.16 | 4.21 | 0.69 | 173 | 3.81 | 100 | 82.4 | 200 |
| m31 | 32.5 | 55.2 | 350 | 299 | 22 | 0 | 0.064 | 4.25 | 0.70 | 173 | 3.71 | 95.9 | 95.2 | 217 |
| m45 | 32 | 77.9 | 382 | 292 | 22 | 0 | 0.37 | 3.98 | 0.68 | 166 | 3.96 | 91.5 | 90 | 187 |
| m21 | 31.7 | 61.2 | 366 | 295 | 22 | 0 | 0.66 | 3.68 | 0.68 | 170 | 5.87 | 100 | 90.8 | 171 |
| m42 | 31.1 | 48.5 | 352 | 292 | 22 | 0 | 0.17 | 4.32 | 0.61 | 170 | 3.45 | 86.5 | 79 | 159 |
| m26 | 31.1 | 44.3 | 343 | 298 | 22 | 0 | 0.18 | 4.13 | 0.72 | 179 | 3.89 | 91.4 | 81.8 | 179 |
| m30 | 28.1 | 49.5 | 331 | 286 | 22 | 0 | 0.19 | 4.26 | 0.66 | 182 | 3.97 | 88.1 | 78.6 | 239 |
