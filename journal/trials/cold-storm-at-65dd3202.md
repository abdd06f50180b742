# The whole cold storm at 65dd3202, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-cold-storm.md#the-same-storm-with-later-programs). Only the names of the machines and of their two network relays are changed.
The destroyed machine is left out, with its 66 desktops. The array was checked after the records were saved.

### How long it took

The records end at 1191 s. Of 4000 desktops 3934 were ready, and 0 count with their waits so far. Of 324704492 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 353 | 8.51 | 41.5 |
| That of the median desktop | 39 | 8.51 | 4.58 |
| Until all desktops were ready | 1013 | 931 | 1.09 |
| Until all their writes were logged | 1159 | 931 | 1.24 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 23 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1606 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 900 s, and would then be ready in 31.2 s. In whole ops the array needs 22.1 s to give each block of the images that was read, and 259 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 890 | 898 | 900 | 1.89 |
| Machines: all their desktops are ready | 940 | 952 | 1013 | 60.3 |
| Machines: all their writes are logged | 1153 | 1159 | 1159 | 0.24 |
| The drain has ended | 1173 | 1173 | 1173 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 505 | 879 | never |  |
| Desktops: ready, from their own power-on | 63.7 | 297 | 460 | 163 |
| Desktops: the storage wait in that | 39 | 272 | 433 | 161 |
| Desktops: their longest stall | 0.65 | 2.98 | 6.69 | 3.71 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 324704492 | 0.15 | 39.8 | 310 | 4245 |
| Writes | 20146014 | 3.23 | 33.2 | 120 | 6711 |
| Flushes | 1073982 | 0.23 | 4.75 | 17.8 | 146 |
| Attaches | 3934 | 171 | 2366 | 4396 | 4597 |
| How late the generators sent | 345924488 | 0.024 | 0.38 | 1.74 | 71.3 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 93.9 | 50.4 | 368 |
| Attaching and opening | 0.33 | 0.39 | 0.078 |
| Reads that took under 0.25 ms | 4.62 | 4.73 | 3.56 |
| Up to 1 ms | 3.36 | 3.61 | 5.32 |
| Up to 4 ms | 5.11 | 3.86 | 19.7 |
| Up to 33 ms | 25.5 | 6.74 | 154 |
| Longer | 33.7 | 9.63 | 148 |
| Writes and flushes | 21.3 | 21.4 | 37.7 |
| **Its machine during its boot:** cores stolen | 0.25 | 0.27 | 0.69 |
| Cores idle | 3.08 | 2.94 | 2.78 |
| Received, MB/s | 101 | 109 | 85.6 |
| Round trip, median, ms | 4.30 | 4.30 | 7.18 |

Half of the slowest 1% had powered on after 3 s, and 90% after 22 s: 1 on m0, 1 on m10, 2 on m11, 1 on m13, 1 on m14, 1 on m15, 2 on m17, 2 on m19, 1 on m2, 2 on m24, 1 on m27, 1 on m29, 1 on m32, 1 on m37, 2 on m39, 1 on m45, 1 on m46, 1 on m47, 1 on m49, 1 on m5, 9 on m52, 2 on m53, 1 on m7, 1 on m8, 2 on m9.

### The causes, as the hosts measured them

| A boot's mean | All 3934 | The slowest 10 |
|---|--:|--:|
| **Its wait within its host, s** | 82.5 | 276 |
| Attaching | 0.30 | 0.052 |
| Its own host | 5.51 | 3.18 |
| Reads from other hosts | 24.8 | 91.3 |
| Reads from the array | 31.9 | 170 |
| Its peers | 19.7 | 10 |
| Partial writes | 0.23 | 1.36 |
| Throttled writes | 0.004 | 0 |
| Flushing | 0.062 | 0.021 |
| A takeover | 0.020 | 0 |
| Requests with no answer | 0.005 | 0.060 |

### The machines' time, until 90% had their desktops ready (952 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 43.5 | 31.7 | 94.5 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.74 | 0.70 | 0.75 | 0.45 |
| In the kernel for them, which includes sending | 1.42 | 1.38 | 1.43 | 1.75 |
| In interrupts, which includes receiving | 0.26 | 0.25 | 0.25 | 0.25 |
| Stolen by other virtual machines | 0.25 | 0.23 | 0.61 | 1.34 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.032 |
| Idle | 3.31 | 3.42 | 2.95 | 4.18 |
| **Cores used by array** | 0 | 0 | 0 | 0.82 |
| Of that, in the kernel | 0 | 0 | 0 | 0.56 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.005 | 0.14 |
| Of that, in the kernel | 0.003 | 0.003 | 0.004 | 0.029 |
| **Cores used by daemons** | 1.08 | 1.04 | 1.13 | 0 |
| Of that, in the kernel | 0.52 | 0.50 | 0.54 | 0 |
| Of that, threads named `blockpool` | 0.54 | 0.52 | 0.55 | 0 |
| Of that, threads named `bulk` | 0.28 | 0.27 | 0.29 | 0 |
| Of that, threads named `heap` | 0.054 | 0.053 | 0.055 | 0 |
| Of that, threads named `hits` | 0.17 | 0.16 | 0.19 | 0 |
| **Cores used by generators** | 0.29 | 0.28 | 0.31 | 0 |
| Of that, in the kernel | 0.21 | 0.21 | 0.23 | 0 |
| **Cores used by kernel** | 0.23 | 0.22 | 0.22 | 0.43 |
| Of that, in the kernel | 0.23 | 0.22 | 0.22 | 0.43 |
| **Cores used by the tunnel** | 0.53 | 0.51 | 0.53 | 0.64 |
| Of that, in the kernel | 0.41 | 0.39 | 0.41 | 0.52 |
| **Cores used by the relay under the tunnel** | 0.41 | 0.39 | 0.41 | 0.61 |
| Of that, in the kernel | 0.39 | 0.38 | 0.39 | 0.59 |
| Threads of daemons that wait for a core | 0.48 | 0.43 | 0.77 | 0 |
| Threads of generators that wait for a core | 0.11 | 0.096 | 0.15 | 0 |
| Thousands of switches between threads a second | 50.7 | 52.1 | 45.7 | 46.7 |
| **Sent, MB/s** | 95.4 | 95 | 92.2 | 42.4 |
| Received, MB/s | 90.8 | 87.2 | 88.9 | 278 |
| TCP segments sent again, a second | 0 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 2.45 | 2.41 | 2.53 | 2.01 |
| Round trip, median, ms | 3.49 | 3.26 | 5.13 | 34.5 |
| Round trip, the slowest 1%, ms | 94.7 | 88.5 | 156 | 890 |

### The cluster, until all writes were logged (1159 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 9486 |
| In whole blocks: already on their host | 8585 |
| Waited for from another host | 991 |
| Waited for from the array | 336 |
| Sent between hosts for the pool, GB | 4839 |
| The same, % of what was read | 51 |
| Written by desktops, GB | 339 |
| Sent between hosts for the logs, GB | 349 |
| Messages between hosts, millions | 242 |
| Messages dropped | 57471 |
| Links that broke or could not be made | 6110 |
| Homes passed by | 451 |
| Directory entries moved, millions | 0.73 |
| Peers replaced | 297 |
| Takeovers, of which each attach and each close is one | 12165 |
| The daemons' CPU for a request, µs | 183 |
| The oldest unlogged write, s | 414 |
| Read from the array, GB | 40.5 |
| Written to the array, GB | 316 |
| The array was busy, % | 27.3 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 99 | 308 | 433 | 4.74 | 64.7 | 0.29 | 4.12 | 23.8 | 3638 | 1046 | 0.25 | 6.93 | 0 | 7 |
| 99 to 199 | 207 | 331 | 6 | 68.3 | 0.28 | 4.66 | 29.5 | 1774 | 3970 | 4.87 | 13.2 | 15 | 24 |
| 199 to 298 | 104 | 325 | 6.17 | 103 | 0.26 | 5.30 | 40.5 | 1893 | 6005 | 2.05 | 31.1 | 99 | 55 |
| 298 to 397 | 41.5 | 343 | 5.42 | 113 | 0.23 | 5.17 | 42 | 1454 | 6830 | 15.1 | 78.8 | 106 | 40 |
| 397 to 496 | 28.4 | 282 | 4.53 | 130 | 0.25 | 5.24 | 31.5 | 736 | 5479 | 16.2 | 130 | 13 | 9 |
| 496 to 596 | 31.6 | 204 | 4.99 | 143 | 0.33 | 4.83 | 29.4 | 723 | 5084 | 16.1 | 131 | 175 | 62 |
| 596 to 695 | 30.7 | 173 | 4.70 | 74.4 | 0.25 | 5.12 | 28.9 | 658 | 5064 | 15.8 | 140 | 2 | 9 |
| 695 to 794 | 32.7 | 163 | 4.70 | 147 | 0.24 | 5.59 | 15.1 | 355 | 2622 | 31.3 | 176 | 19 | 20 |
| 794 to 893 | 28.1 | 128 | 4.05 | 74.2 | 0.18 | 5.44 | 13.2 | 297 | 2291 | 50.7 | 245 | 10 | 12 |
| 893 to 993 | 24.2 | 33 | 3.88 | 74.3 | 0.18 | 2.97 | 22.7 | 586 | 3583 | 44.9 | 285 | 12 | 59 |
| 993 to 1092 |  |  | 3.57 | 57.2 | 0.077 | 0.16 | 22.3 | 618 | 3496 | 33.3 | 360 | 0 | 0 |
| 1092 to 1191 |  |  |  | 12.7 | 0.053 | 0.17 | 20.3 | 681 | 3316 | 0 | 414 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m52 | 234 | 433 | 946 | 892 | 66 | 0 | 1.47 | 2.05 | 1.29 | 285 | 11.3 | 87.1 | 91.1 | 253 |
| m23 | 93.6 | 348 | 1013 | 888 | 67 | 0 | 0.82 | 2.82 | 1.09 | 286 | 5.15 | 92.8 | 102 | 230 |
| m11 | 75.2 | 356 | 1001 | 866 | 67 | 0 | 0.38 | 3.23 | 1.08 | 276 | 3.40 | 94.7 | 81.5 | 212 |
| m53 | 58.3 | 355 | 897 | 848 | 66 | 0 | 0.083 | 3.31 | 1.16 | 312 | 3.33 | 93.3 | 88.9 | 216 |
| m34 | 53.6 | 350 | 941 | 892 | 67 | 0 | 0.44 | 3.14 | 1.07 | 293 | 3.88 | 92.4 | 87.5 | 200 |
| m26 | 52.5 | 344 | 933 | 882 | 67 | 0 | 0.43 | 3.13 | 1.10 | 296 | 3.74 | 92.9 | 82.9 | 227 |
| m35 | 47.4 | 338 | 950 | 893 | 67 | 0 | 0.28 | 3.12 | 1.18 | 312 | 3.69 | 94.2 | 91.5 | 198 |
| m36 | 46.7 | 340 | 941 | 899 | 67 | 0 | 0.40 | 3.16 | 1.10 | 279 | 3.53 | 103 | 81.5 | 196 |
| m13 | 45.4 | 359 | 935 | 888 | 67 | 0 | 0.29 | 3.23 | 1.09 | 287 | 3.62 | 105 | 99.7 | 192 |
| m32 | 45.1 | 357 | 926 | 876 | 67 | 0 | 0.091 | 3.50 | 1.07 | 278 | 2.90 | 93.4 | 88.9 | 195 |
| m5 | 44.9 | 357 | 958 | 900 | 67 | 0 | 0.51 | 3.01 | 1.14 | 369 | 4.13 | 90.9 | 84.5 | 192 |
| m6 | 44.5 | 344 | 925 | 877 | 67 | 0 | 0.33 | 3.13 | 1.14 | 286 | 4.08 | 98.6 | 94.6 | 239 |
| m31 | 44 | 337 | 939 | 895 | 67 | 0 | 0.13 | 3.35 | 1.10 | 293 | 3.30 | 106 | 90.2 | 248 |
| m57 | 44 | 344 | 925 | 879 | 66 | 0 | 0.15 | 3.35 | 1.13 | 293 | 3.44 | 93 | 87.1 | 196 |
| m21 | 43.3 | 327 | 940 | 890 | 67 | 0 | 0.069 | 3.25 | 1.18 | 286 | 3.25 | 109 | 101 | 197 |
| m24 | 42.8 | 357 | 942 | 895 | 67 | 0 | 0.24 | 3.06 | 1.21 | 282 | 3.74 | 97.9 | 97.4 | 211 |
| m0 | 41.9 | 353 | 936 | 873 | 67 | 0 | 0.067 | 3.34 | 1.15 | 293 | 3.17 | 98.3 | 108 | 187 |
| m38 | 41.3 | 314 | 949 | 897 | 67 | 0 | 0.34 | 3.29 | 1.06 | 286 | 3.44 | 98.9 | 84.3 | 211 |
| m2 | 40.7 | 354 | 945 | 898 | 67 | 0 | 0.42 | 3.14 | 1.12 | 279 | 3.88 | 93.2 | 95.1 | 208 |
| m41 | 40.2 | 343 | 952 | 888 | 66 | 0 | 0.15 | 3.37 | 1.10 | 297 | 3.21 | 94.6 | 98.8 | 228 |
| m22 | 40 | 348 | 933 | 885 | 67 | 0 | 0.18 | 3.40 | 1.07 | 302 | 3.14 | 93.5 | 81 | 215 |
| m33 | 39.4 | 319 | 926 | 878 | 67 | 0 | 0.12 | 3.58 | 1.01 | 295 | 2.89 | 96.2 | 88.1 | 239 |
| m1 | 39.3 | 350 | 943 | 894 | 67 | 0 | 0.041 | 3.53 | 1.05 | 284 | 3.07 | 101 | 98.4 | 190 |
| m29 | 39 | 353 | 929 | 880 | 67 | 0 | 0.20 | 3.32 | 1.09 | 275 | 3.44 | 101 | 94.2 | 190 |
| m56 | 38.7 | 330 | 930 | 881 | 66 | 0 | 0.27 | 3.27 | 1.10 | 287 | 3.51 | 90.1 | 91.8 | 222 |
| m50 | 38.6 | 335 | 954 | 899 | 66 | 0 | 0.17 | 3.31 | 1.10 | 286 | 3.18 | 103 | 93.5 | 208 |
| m42 | 38.5 | 322 | 962 | 889 | 66 | 0 | 0.23 | 3.38 | 1.07 | 284 | 3.14 | 93.5 | 85.3 | 181 |
| m37 | 38 | 356 | 903 | 852 | 67 | 0 | 0.12 | 3.51 | 1.02 | 291 | 2.85 | 98.5 | 92.1 | 194 |
| m14 | 37.9 | 358 | 940 | 897 | 67 | 0 | 0.38 | 3.10 | 1.17 | 287 | 3.91 | 92.4 | 86.8 | 196 |
| m45 | 37.3 | 354 | 946 | 887 | 66 | 0 | 0.22 | 3.39 | 1.05 | 294 | 3.06 | 95.5 | 84.4 | 206 |
| m12 | 37.3 | 320 | 940 | 890 | 67 | 0 | 0.18 | 3.45 | 1.03 | 299 | 3.10 | 102 | 86 | 205 |
| m39 | 37 | 359 | 919 | 863 | 67 | 0 | 0.23 | 3.34 | 1.06 | 289 | 3.21 | 87 | 90.5 | 188 |
| m55 | 36.9 | 340 | 942 | 896 | 66 | 0 | 0.17 | 3.38 | 1.08 | 279 | 3.10 | 93.8 | 79.2 | 208 |
| m20 | 36.7 | 320 | 940 | 888 | 67 | 0 | 0.34 | 3.27 | 1.08 | 291 | 3.49 | 97.3 | 91.8 | 182 |
| m7 | 36.3 | 358 | 941 | 894 | 67 | 0 | 0.28 | 3.24 | 1.09 | 296 | 3.62 | 96.2 | 88.1 | 180 |
| m49 | 36 | 353 | 951 | 899 | 66 | 0 | 0.25 | 3.41 | 1.02 | 301 | 3.09 | 91.7 | 91.2 | 202 |
| m48 | 35.9 | 339 | 951 | 898 | 66 | 0 | 0.15 | 3.31 | 1.12 | 288 | 3.48 | 92.5 | 104 | 233 |
| m28 | 35.9 | 330 | 936 | 886 | 67 | 0 | 0.10 | 3.45 | 1.07 | 297 | 3.26 | 89.1 | 102 | 227 |
| m15 | 35.8 | 359 | 931 | 886 | 67 | 0 | 0.11 | 3.49 | 1.05 | 291 | 3.01 | 94.7 | 93.2 | 198 |
| m44 | 35.6 | 346 | 947 | 898 | 66 | 0 | 0.13 | 3.46 | 1.06 | 268 | 3.04 | 94.2 | 92.1 | 179 |
| m46 | 35.5 | 357 | 933 | 884 | 66 | 0 | 0.68 | 2.96 | 1.07 | 298 | 4.36 | 88.9 | 79.6 | 182 |
| m19 | 35.2 | 358 | 949 | 898 | 67 | 0 | 0.18 | 3.34 | 1.09 | 285 | 3.28 | 93.3 | 90.6 | 253 |
| m40 | 35.2 | 334 | 942 | 892 | 66 | 0 | 0.091 | 3.56 | 1.01 | 290 | 2.80 | 90.2 | 94.3 | 221 |
| m3 | 35 | 318 | 943 | 889 | 67 | 0 | 0.20 | 3.37 | 1.06 | 294 | 3.07 | 102 | 84.6 | 243 |
| m30 | 35 | 353 | 942 | 894 | 67 | 0 | 0.21 | 3.17 | 1.14 | 288 | 3.50 | 94.2 | 94.1 | 203 |
| m4 | 34.5 | 352 | 941 | 892 | 67 | 0 | 0.14 | 3.38 | 1.08 | 284 | 3.29 | 96.3 | 97.4 | 203 |
| m43 | 34.5 | 350 | 924 | 872 | 66 | 0 | 0.46 | 3.17 | 1.07 | 292 | 3.52 | 85.2 | 87.8 | 194 |
| m58 | 34.1 | 350 | 925 | 871 | 66 | 0 | 0.13 | 3.47 | 1.04 | 296 | 3 | 101 | 90 | 220 |
| m8 | 33.9 | 355 | 939 | 895 | 67 | 0 | 0.079 | 3.53 | 1.04 | 272 | 2.93 | 93.7 | 82.6 | 202 |
| m54 | 33.3 | 337 | 941 | 893 | 66 | 0 | 0.13 | 3.44 | 1.06 | 291 | 3.12 | 99.9 | 94.1 | 256 |
| m47 | 33 | 353 | 928 | 882 | 66 | 0 | 0.097 | 3.50 | 1.03 | 290 | 2.98 | 92.6 | 97.9 | 207 |
| m25 | 32.9 | 317 | 935 | 890 | 67 | 0 | 0.026 | 3.71 | 0.95 | 274 | 2.63 | 93.4 | 98 | 221 |
| m9 | 32.3 | 355 | 936 | 892 | 67 | 0 | 0.087 | 3.52 | 1.03 | 284 | 3.01 | 97.6 | 92.5 | 223 |
| m18 | 32 | 323 | 921 | 874 | 67 | 0 | 0.18 | 3.50 | 1.02 | 272 | 3.04 | 93.1 | 83.8 | 226 |
| m16 | 31.9 | 334 | 941 | 898 | 67 | 0 | 0.052 | 3.65 | 1.01 | 290 | 2.68 | 87 | 86.1 | 228 |
| m51 | 31.8 | 348 | 929 | 883 | 66 | 0 | 0.082 | 3.56 | 1.02 | 295 | 2.85 | 96.1 | 87 | 215 |
| m27 | 31.7 | 356 | 951 | 897 | 67 | 0 | 0.12 | 3.57 | 1 | 305 | 2.73 | 94.3 | 87.7 | 174 |
| m17 | 31.5 | 370 | 928 | 882 | 67 | 0 | 0.85 | 2.78 | 1.12 | 293 | 5.29 | 108 | 79.7 | 192 |
| m10 | 31.2 | 354 | 946 | 894 | 67 | 0 | 0.100 | 3.48 | 1.06 | 283 | 2.94 | 91.8 | 98.8 | 214 |
