# The second morning at 8ea0c395, in full

What `blockpool-lab fleet table` printed for [that run](../where-the-time-goes.md). Only the names of the machines' two network relays are changed.
The records end before four machines' disks were checked. From 1,010 s on, the machines were trying to check all disks.

### How long it took

The records end at 1285 s. Of 4000 desktops 4000 were ready, and 0 count with their waits so far. Of 297132582 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 51.6 | 7.95 | 6.49 |
| That of the median desktop | 19.8 | 7.95 | 2.49 |
| Until all desktops were ready | 978 | 931 | 1.05 |
| Until all their writes were logged | 980 | 931 | 1.05 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 20 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1661 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 900 s, and would then be ready in 31 s. In whole ops the array needs 7.62 s to give each block of the images that was read, and 237 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 891 | 899 | 900 | 0.69 |
| Machines: all their desktops are ready | 934 | 942 | 978 | 35.9 |
| Machines: all their writes are logged | 938 | 946 | 980 | 34.1 |
| The drain has ended | 1004 | 1004 | 1004 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 499 | 857 | 978 | 121 |
| Desktops: ready, from their own power-on | 44.2 | 57.6 | 116 | 58.8 |
| Desktops: the storage wait in that | 19.8 | 32.8 | 84.8 | 51.9 |
| Desktops: their longest stall | 0.16 | 0.36 | 2.47 | 2.11 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 297132582 | 0.16 | 2.92 | 17.3 | 2483 |
| Writes | 18436213 | 2.38 | 25.3 | 65.5 | 902 |
| Flushes | 1092000 | 0.14 | 1.18 | 4.18 | 58.5 |
| Attaches | 4000 | 121 | 801 | 1527 | 2139 |
| How late the generators sent | 316660795 | 0.024 | 0.20 | 0.89 | 40.9 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 22.4 | 20.2 | 60.3 |
| Attaching and opening | 0.17 | 0.17 | 0.31 |
| Reads that took under 0.25 ms | 5.31 | 5.42 | 3.36 |
| Up to 1 ms | 2.42 | 2.23 | 7.39 |
| Up to 4 ms | 0.99 | 0.68 | 8.85 |
| Up to 33 ms | 0.48 | 0.23 | 6.91 |
| Longer | 0.32 | 0.12 | 1.57 |
| Writes and flushes | 12.7 | 11.3 | 31.9 |
| **Its machine during its boot:** cores stolen | 0.15 | 0.11 | 1.53 |
| Cores idle | 4.30 | 4.43 | 2.37 |
| Received, MB/s | 39.3 | 28.9 | 82.5 |
| Round trip, median, ms | 2.56 | 2.14 | 8.02 |

Half of the slowest 1% had powered on after 176 s, and 90% after 621 s: 1 on m14, 3 on m16, 2 on m17, 4 on m20, 5 on m21, 1 on m24, 9 on m35, 1 on m41, 1 on m42, 1 on m44, 8 on m50, 4 on m56.

### The machines' time, until 90% had their desktops ready (942 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 19.8 | 17.6 | 22.9 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.38 | 0.36 | 0.41 | 0.52 |
| In the kernel for them, which includes sending | 0.81 | 0.77 | 0.86 | 2.06 |
| In interrupts, which includes receiving | 0.14 | 0.14 | 0.15 | 0.26 |
| Stolen by other virtual machines | 0.14 | 0.072 | 0.26 | 0.70 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.001 | 0.031 |
| Idle | 4.52 | 4.67 | 4.32 | 4.41 |
| **Cores used by array** | 0 | 0 | 0 | 0.96 |
| Of that, in the kernel | 0 | 0 | 0 | 0.64 |
| **Cores used by blockpool-lab** | 0.004 | 0.004 | 0.005 | 0.12 |
| Of that, in the kernel | 0.003 | 0.003 | 0.003 | 0.024 |
| **Cores used by daemons** | 0.59 | 0.56 | 0.63 | 0 |
| Of that, in the kernel | 0.32 | 0.30 | 0.34 | 0 |
| Of that, threads named `blockpool` | 0.41 | 0.39 | 0.44 | 0 |
| Of that, threads named `bulk` | 0.089 | 0.086 | 0.095 | 0 |
| Of that, threads named `heap` | 0.035 | 0.034 | 0.036 | 0 |
| **Cores used by generators** | 0.27 | 0.26 | 0.29 | 0 |
| Of that, in the kernel | 0.20 | 0.19 | 0.21 | 0 |
| **Cores used by kernel** | 0.13 | 0.12 | 0.13 | 0.53 |
| Of that, in the kernel | 0.13 | 0.12 | 0.13 | 0.53 |
| **Cores used by the tunnel** | 0.26 | 0.25 | 0.27 | 0.68 |
| Of that, in the kernel | 0.19 | 0.19 | 0.20 | 0.55 |
| **Cores used by the relay under the tunnel** | 0.19 | 0.19 | 0.20 | 0.71 |
| Of that, in the kernel | 0.18 | 0.18 | 0.19 | 0.68 |
| Threads of daemons that wait for a core | 0.062 | 0.051 | 0.077 | 0 |
| Threads of generators that wait for a core | 0.026 | 0.021 | 0.033 | 0 |
| Thousands of switches between threads a second | 32.7 | 33.6 | 31.7 | 54.4 |
| **Sent, MB/s** | 39.9 | 40.1 | 40.8 | 16 |
| Received, MB/s | 35 | 35.2 | 34.9 | 301 |
| TCP segments sent again, a second | 0 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 2.23 | 2.20 | 2.43 | 2.38 |
| Round trip, median, ms | 2.14 | 2.05 | 2.26 | 9.53 |
| Round trip, the slowest 1%, ms | 54.4 | 50.9 | 58.3 | 228 |

### The cluster, until all writes were logged (980 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 8680 |
| In whole blocks: already on their host | 8989 |
| Waited for from another host | 80.1 |
| Waited for from the array | 0.040 |
| Sent between hosts for the pool, GB | 1647 |
| The same, % of what was read | 19 |
| Written by desktops, GB | 310 |
| Sent between hosts for the logs, GB | 315 |
| Messages between hosts, millions | 89.2 |
| Messages dropped | 0 |
| Links that broke or could not be made | 6 |
| Homes passed by | 626 |
| Directory entries moved, millions | 1.43 |
| Peers replaced |  |
| Takeovers, of which each attach and each close is one | 9108 |
| The daemons' CPU for a request, µs | 106 |
| The oldest unlogged write, s | 38 |
| Read from the array, GB | 14.5 |
| Written to the array, GB | 281 |
| The array was busy, % | 26.7 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 107 | 33.1 | 70 | 5.81 | 88.7 | 0.19 | 5.51 | 23.1 | 1377 | 3129 | 1.16 | 7.20 | 37 |  |
| 107 to 214 | 25.5 | 53.2 | 4.44 | 86.6 | 0.16 | 4.28 | 29.1 | 712 | 4957 | 1.73 | 30.1 | 218 |  |
| 214 to 321 | 21.6 | 61.7 | 3.51 | 69.6 | 0.14 | 2.51 | 27.7 | 663 | 4743 | 0.99 | 33.5 | 327 |  |
| 321 to 428 | 19.7 | 45 | 2.96 | 35.7 | 0.16 | 1.18 | 28.1 | 679 | 4789 | 1.13 | 11.1 | 0 |  |
| 428 to 535 | 18.5 | 28.8 | 2.69 | 29.1 | 0.11 | 0.74 | 27.3 | 704 | 4632 | 1.60 | 13.2 | 2 |  |
| 535 to 642 | 18.4 | 84.8 | 2.69 | 36.2 | 0.19 | 0.54 | 29.4 | 713 | 5008 | 1.17 | 18.4 | 12 |  |
| 642 to 749 | 17.5 | 60.8 | 2.59 | 29.7 | 0.13 | 0.34 | 27.5 | 673 | 4698 | 1.06 | 28.6 | 24 |  |
| 749 to 856 | 17.8 | 30.8 | 2.49 | 16 | 0.097 | 0.21 | 27.2 | 777 | 4525 | 1.82 | 12.6 | 0 |  |
| 856 to 963 | 17.7 | 51.8 | 2.52 | 21.8 | 0.11 | 0.071 | 24.2 | 721 | 3674 | 0.035 | 38 | 6 |  |
| 963 to 1071 |  |  | 5.37 | 12.8 | 0.042 | 0.009 | 5.65 | 437 | 295 | 0 | 5.60 | 0 |  |
| 1071 to 1178 |  |  |  | 146 | 0.038 | 0.008 | 0 | 0 | 0 | 0 | 0 | 0 |  |
| 1178 to 1285 |  |  |  | 141 | 0.040 | 0.009 | 0 | 0 | 0 | 0 | 0 | 0 |  |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m21 | 24.1 | 60 | 939 | 896 | 67 | 0 | 0.26 | 4.30 | 0.65 | 277 | 2.41 | 43.7 | 35.2 | 23 |
| m3 | 23.8 | 48.4 | 938 | 895 | 67 | 0 | 0.16 | 4.19 | 0.77 | 267 | 2.41 | 41.7 | 34.6 | 19.2 |
| m20 | 22.7 | 61.7 | 919 | 878 | 67 | 0 | 0.43 | 4.20 | 0.60 | 295 | 2.21 | 39.6 | 34.7 | 11.8 |
| m42 | 22.6 | 58.8 | 920 | 880 | 66 | 0 | 0.33 | 4.31 | 0.60 | 302 | 2.20 | 39.5 | 34.6 | 29.6 |
| m1 | 22 | 36.6 | 946 | 900 | 67 | 0 | 0.25 | 4.41 | 0.57 | 292 | 2.15 | 41.3 | 35.1 | 21.8 |
| m28 | 21.8 | 37.5 | 937 | 894 | 67 | 0 | 0.15 | 4.50 | 0.60 | 295 | 2.17 | 39 | 35.2 | 19.2 |
| m35 | 21.8 | 70 | 922 | 883 | 67 | 0 | 0.41 | 4.18 | 0.65 | 302 | 2.22 | 42.7 | 34.9 | 18.7 |
| m22 | 21.3 | 49.5 | 943 | 888 | 67 | 0 | 0.18 | 4.36 | 0.66 | 289 | 2.29 | 41.4 | 34.9 | 12.4 |
| m38 | 21.1 | 41.2 | 913 | 871 | 67 | 0 | 0.065 | 4.29 | 0.78 | 310 | 2.35 | 43.1 | 35.1 | 18.3 |
| m56 | 21.1 | 63.7 | 929 | 889 | 66 | 0 | 0.31 | 4.37 | 0.58 | 293 | 2.14 | 37.7 | 34.8 | 11.3 |
| m37 | 20.5 | 35.3 | 940 | 899 | 67 | 0 | 0.14 | 4.55 | 0.57 | 294 | 2.13 | 40.8 | 34.8 | 18.7 |
| m50 | 20.4 | 84.8 | 934 | 895 | 66 | 0 | 0.52 | 4.18 | 0.58 | 296 | 2.22 | 40 | 34.2 | 14.7 |
| m15 | 20.3 | 49.8 | 905 | 866 | 67 | 0 | 0.12 | 4.60 | 0.57 | 295 | 2.08 | 40.3 | 34.8 | 13.8 |
| m23 | 20.2 | 33.2 | 920 | 878 | 67 | 0 | 0.15 | 4.52 | 0.60 | 297 | 2.17 | 38.2 | 35 | 38 |
| m11 | 20.2 | 41.8 | 942 | 898 | 67 | 0 | 0.086 | 4.52 | 0.63 | 312 | 2.20 | 41.1 | 34.8 | 30.1 |
| m33 | 20.2 | 48.4 | 926 | 886 | 67 | 0 | 0.093 | 4.60 | 0.58 | 290 | 2.11 | 38.2 | 34.8 | 33.5 |
| m17 | 20.2 | 54.9 | 935 | 885 | 67 | 0 | 0.22 | 4.43 | 0.61 | 289 | 2.19 | 41.9 | 34.7 | 32.9 |
| m30 | 20.2 | 33.6 | 903 | 860 | 67 | 0 | 0.15 | 4.55 | 0.58 | 298 | 2.15 | 39.1 | 35 | 19.3 |
| m24 | 20.2 | 51.8 | 978 | 899 | 67 | 0 | 0.28 | 4.39 | 0.58 | 309 | 2.17 | 39.9 | 34.9 | 11.8 |
| m12 | 20.2 | 48.9 | 936 | 884 | 67 | 0 | 0.16 | 4.45 | 0.63 | 300 | 2.18 | 41.4 | 35.3 | 15.6 |
| m10 | 20.1 | 51.3 | 936 | 897 | 67 | 0 | 0.18 | 4.38 | 0.65 | 304 | 2.25 | 38.5 | 34.8 | 20.3 |
| m32 | 20.1 | 38 | 934 | 892 | 67 | 0 | 0.051 | 4.63 | 0.58 | 285 | 2.11 | 40.3 | 34.9 | 20.1 |
| m41 | 20 | 53.2 | 945 | 899 | 66 | 0 | 0.085 | 4.50 | 0.65 | 303 | 2.23 | 40.2 | 35.4 | 21.3 |
| m40 | 20 | 44.7 | 914 | 873 | 66 | 0 | 0.19 | 4.47 | 0.61 | 293 | 2.15 | 39.4 | 35.4 | 27.9 |
| m44 | 20 | 51.8 | 936 | 893 | 66 | 0 | 0.25 | 4.39 | 0.59 | 292 | 2.14 | 37.5 | 35.1 | 13.5 |
| m34 | 20 | 49.4 | 927 | 886 | 67 | 0 | 0.13 | 4.55 | 0.59 | 290 | 2.13 | 37.6 | 35.6 | 12.4 |
| m36 | 20 | 42.2 | 941 | 897 | 67 | 0 | 0.10 | 4.57 | 0.59 | 287 | 2.11 | 42.4 | 35.5 | 15.2 |
| m4 | 20 | 36.4 | 937 | 894 | 67 | 0 | 0.082 | 4.56 | 0.60 | 310 | 2.12 | 39.9 | 35.1 | 19.1 |
| m18 | 19.9 | 36.4 | 956 | 899 | 67 | 0 | 0.12 | 4.60 | 0.57 | 284 | 2.13 | 41.4 | 35.4 | 17.4 |
| m54 | 19.9 | 35.7 | 934 | 891 | 66 | 0 | 0.052 | 4.58 | 0.61 | 296 | 2.15 | 42.5 | 35.3 | 13.2 |
| m5 | 19.9 | 46.4 | 908 | 866 | 67 | 0 | 0.050 | 4.69 | 0.57 | 285 | 2.06 | 37.1 | 35 | 13.9 |
| m45 | 19.9 | 35.1 | 927 | 884 | 66 | 0 | 0.17 | 4.49 | 0.58 | 289 | 2.22 | 43.3 | 35.3 | 16.3 |
| m16 | 19.8 | 59.7 | 930 | 885 | 67 | 0 | 0.22 | 4.51 | 0.58 | 305 | 2.17 | 37.9 | 34.9 | 15.5 |
| m2 | 19.8 | 43.5 | 962 | 894 | 67 | 0 | 0.18 | 4.50 | 0.58 | 293 | 2.15 | 39.7 | 35.2 | 25.5 |
| m49 | 19.7 | 35.6 | 921 | 883 | 66 | 0 | 0.053 | 4.62 | 0.59 | 295 | 2.09 | 40.9 | 35.4 | 20 |
| m27 | 19.6 | 43.6 | 920 | 875 | 67 | 0 | 0.10 | 4.60 | 0.59 | 283 | 2.08 | 40.3 | 34.7 | 29.9 |
| m9 | 19.6 | 40.7 | 936 | 896 | 67 | 0 | 0.070 | 4.63 | 0.57 | 296 | 2.05 | 41.2 | 34.8 | 18.5 |
| m26 | 19.5 | 40.4 | 922 | 877 | 67 | 0 | 0.036 | 4.67 | 0.58 | 273 | 2.12 | 42.6 | 34.7 | 25 |
| m52 | 19.4 | 42.7 | 856 | 817 | 66 | 0 | 0.093 | 4.63 | 0.57 | 288 | 2.10 | 37.7 | 35 | 35.5 |
| m7 | 19.4 | 34.8 | 933 | 892 | 67 | 0 | 0.17 | 4.52 | 0.58 | 300 | 2.13 | 38.5 | 34.7 | 13.3 |
| m59 | 19.3 | 33.8 | 938 | 899 | 66 | 0 | 0.081 | 4.62 | 0.58 | 306 | 2.11 | 36.6 | 34.9 | 21.8 |
| m13 | 19.3 | 40.9 | 940 | 899 | 67 | 0 | 0.076 | 4.60 | 0.59 | 292 | 2.16 | 40.9 | 35 | 24.2 |
| m46 | 19.3 | 34.7 | 927 | 888 | 66 | 0 | 0.097 | 4.61 | 0.58 | 293 | 2.14 | 38.3 | 34.8 | 10.4 |
| m19 | 19.3 | 40.7 | 942 | 899 | 67 | 0 | 0.068 | 4.69 | 0.56 | 289 | 2.05 | 38.9 | 34.6 | 20.9 |
| m53 | 19.2 | 49 | 936 | 894 | 66 | 0 | 0.26 | 4.46 | 0.56 | 290 | 2.15 | 38.4 | 34.8 | 24.1 |
| m31 | 19.1 | 48.3 | 934 | 894 | 67 | 0 | 0.14 | 4.49 | 0.61 | 302 | 2.13 | 39.5 | 35.2 | 10.7 |
| m47 | 19 | 27.9 | 927 | 885 | 66 | 0 | 0.054 | 4.68 | 0.56 | 296 | 2.19 | 37.3 | 34.9 | 18.1 |
| m14 | 18.6 | 51.9 | 899 | 859 | 67 | 0 | 0.060 | 4.68 | 0.56 | 288 | 2.07 | 37.8 | 35 | 10.8 |
| m48 | 18.5 | 40.7 | 936 | 895 | 66 | 0 | 0.10 | 4.62 | 0.57 | 304 | 2.09 | 39.6 | 35.1 | 11.4 |
| m55 | 18.5 | 39.2 | 938 | 898 | 66 | 0 | 0.097 | 4.60 | 0.58 | 300 | 2.10 | 37.8 | 34.8 | 14.8 |
| m25 | 18.4 | 41.6 | 932 | 892 | 67 | 0 | 0.16 | 4.56 | 0.57 | 309 | 2.11 | 39.2 | 34.7 | 21.4 |
| m29 | 18.3 | 38.3 | 922 | 882 | 67 | 0 | 0.072 | 4.61 | 0.58 | 293 | 2.08 | 43.3 | 35.1 | 19.1 |
| m39 | 18.3 | 34.8 | 921 | 878 | 67 | 0 | 0.057 | 4.64 | 0.58 | 293 | 2.06 | 38 | 35.8 | 12.6 |
| m8 | 18.3 | 33.6 | 936 | 895 | 67 | 0 | 0.069 | 4.61 | 0.59 | 288 | 2.08 | 40.4 | 35.2 | 25.1 |
| m57 | 18.2 | 36.7 | 938 | 898 | 66 | 0 | 0.095 | 4.59 | 0.58 | 282 | 2.10 | 40.2 | 35.4 | 10 |
| m43 | 18 | 46.4 | 931 | 891 | 66 | 0 | 0.098 | 4.67 | 0.55 | 313 | 2.02 | 39.1 | 35.4 | 16.9 |
| m51 | 17.7 | 40.9 | 938 | 900 | 66 | 0 | 0.041 | 4.70 | 0.56 | 281 | 2.03 | 40.1 | 35.4 | 25.6 |
| m0 | 17.4 | 36.4 | 921 | 881 | 67 | 0 | 0.054 | 4.70 | 0.56 | 281 | 2.10 | 40.3 | 34.6 | 16.9 |
| m6 | 17.4 | 31.9 | 911 | 872 | 67 | 0 | 0.091 | 4.69 | 0.54 | 285 | 2 | 41 | 35.4 | 28.6 |
| m58 | 16.8 | 35.1 | 938 | 899 | 66 | 0 | 0.054 | 4.70 | 0.55 | 297 | 2.07 | 40 | 35 | 12.8 |
