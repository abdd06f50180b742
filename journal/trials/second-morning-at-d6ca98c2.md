# The second morning at d6ca98c2, in full

What `blockpool-lab fleet table` printed for [that run](../where-the-time-goes.md#the-third-run-at-d6ca98c2). Only the names of the machines and of their two network relays are changed.
The disks of m3, m9, m35, m40 and m58 were checked, and no others.

### How long it took

The records end at 1126 s. Of 4000 desktops 4000 were ready, and 0 count with their waits so far. Of 297195919 reads 0 were wrong, and 1 requests or connections failed.

- desktop 4598 on host 58 at 162.911s: the server hung up

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 89 | 7.57 | 11.8 |
| That of the median desktop | 19.1 | 7.57 | 2.52 |
| Until all desktops were ready | 961 | 930 | 1.03 |
| Until all their writes were logged | 963 | 930 | 1.03 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 21 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1564 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 900 s, and would then be ready in 30.6 s. In whole ops the array needs 5.62 s to give each block of the images that was read, and 237 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 891 | 899 | 900 | 0.69 |
| Machines: all their desktops are ready | 932 | 949 | 961 | 11.6 |
| Machines: all their writes are logged | 935 | 951 | 963 | 12.1 |
| The drain has ended | 1026 | 1026 | 1026 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 502 | 861 | 961 | 100 |
| Desktops: ready, from their own power-on | 43.6 | 73.5 | 189 | 115 |
| Desktops: the storage wait in that | 19.1 | 46.7 | 127 | 80.8 |
| Desktops: their longest stall | 0.12 | 0.97 | 16.2 | 15.2 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 297195919 | 0.15 | 3.47 | 12.3 | 8154 |
| Writes | 18439002 | 2.57 | 21 | 93.3 | 13422 |
| Flushes | 1092197 | 0.22 | 3.06 | 9.70 | 115 |
| Attaches | 4001 | 103 | 8221 | 14496 | 16039 |
| How late the generators sent | 316727123 | 0.024 | 0.48 | 2.02 | 98.6 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 25.6 | 20.1 | 99.1 |
| Attaching and opening | 0.40 | 0.21 | 2.05 |
| Reads that took under 0.25 ms | 4.80 | 5.13 | 2.93 |
| Up to 1 ms | 3.08 | 2.43 | 8.05 |
| Up to 4 ms | 2.04 | 0.78 | 12.1 |
| Up to 33 ms | 0.92 | 0.15 | 10.9 |
| Longer | 0.056 | 0.010 | 0.91 |
| Writes and flushes | 14.3 | 11.4 | 62.1 |
| **Its machine during its boot:** cores stolen | 0.52 | 0.30 | 2.14 |
| Cores idle | 4.18 | 4.41 | 2.51 |
| Received, MB/s | 6.08 | 6.58 | 4.48 |
| Round trip, median, ms | 2.75 | 2.15 | 15.7 |

Half of the slowest 1% had powered on after 74 s, and 90% after 133 s: 1 on m13, 4 on m24, 2 on m31, 1 on m33, 1 on m34, 4 on m35, 4 on m52, 2 on m58, 10 on m6, 4 on m8, 7 on m9.

### The machines' time, until 90% had their desktops ready (949 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 21.2 | 15.2 | 34.1 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.30 | 0.28 | 0.29 | 0.50 |
| In the kernel for them, which includes sending | 0.70 | 0.57 | 0.91 | 1.93 |
| In interrupts, which includes receiving | 0.10 | 0.091 | 0.11 | 0.27 |
| Stolen by other virtual machines | 0.48 | 0.068 | 1.39 | 0.057 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.001 | 0.023 |
| Idle | 4.44 | 5.02 | 3.31 | 5.19 |
| **Cores used by array** | 0 | 0 | 0 | 0.85 |
| Of that, in the kernel | 0 | 0 | 0 | 0.56 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.006 | 0.12 |
| Of that, in the kernel | 0.003 | 0.003 | 0.004 | 0.020 |
| **Cores used by daemons** | 0.50 | 0.44 | 0.59 | 0 |
| Of that, in the kernel | 0.29 | 0.24 | 0.39 | 0 |
| Of that, threads named `blockpool` | 0.27 | 0.25 | 0.29 | 0 |
| Of that, threads named `heap` | 0.019 | 0.017 | 0.020 | 0 |
| Of that, threads named `hits` | 0.16 | 0.13 | 0.23 | 0 |
| **Cores used by generators** | 0.29 | 0.26 | 0.34 | 0 |
| Of that, in the kernel | 0.23 | 0.19 | 0.28 | 0 |
| **Cores used by kernel** | 0.091 | 0.084 | 0.092 | 0.55 |
| Of that, in the kernel | 0.091 | 0.084 | 0.092 | 0.55 |
| **Cores used by the tunnel** | 0.16 | 0.15 | 0.16 | 0.65 |
| Of that, in the kernel | 0.12 | 0.11 | 0.13 | 0.52 |
| **Cores used by the relay under the tunnel** | 0.13 | 0.12 | 0.14 | 0.66 |
| Of that, in the kernel | 0.12 | 0.11 | 0.14 | 0.63 |
| Threads of daemons that wait for a core | 0.076 | 0.019 | 0.27 | 0 |
| Threads of generators that wait for a core | 0.028 | 0.011 | 0.074 | 0 |
| Thousands of switches between threads a second | 29 | 31.2 | 24.7 | 76.6 |
| **Sent, MB/s** | 10.9 | 10.9 | 10.8 | 13.4 |
| Received, MB/s | 6 | 6.81 | 3.81 | 301 |
| TCP segments sent again, a second | 0 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 3.92 | 2.69 | 4.10 | 2.67 |
| Round trip, median, ms | 2.26 | 1.90 | 3.14 | 2.46 |
| Round trip, the slowest 1%, ms | 118 | 75.5 | 137 | 76.3 |

### The cluster, until all writes were logged (963 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 8682 |
| In whole blocks: already on their host | 9072 |
| Waited for from another host | 0.35 |
| Waited for from the array | 0.000 |
| Sent between hosts for the pool, GB | 8.67 |
| The same, % of what was read | 0.100 |
| Written by desktops, GB | 310 |
| Sent between hosts for the logs, GB | 315 |
| Messages between hosts, millions | 52.7 |
| Messages dropped | 633 |
| Links that broke or could not be made | 177 |
| Homes passed by | 49 |
| Directory entries moved, millions | 23.4 |
| Peers replaced | 102 |
| Takeovers, of which each attach and each close is one | 9843 |
| The daemons' CPU for a request, µs | 89.9 |
| The oldest unlogged write, s | 52.2 |
| Read from the array, GB | 12.4 |
| Written to the array, GB | 282 |
| The array was busy, % | 27.3 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 94 | 31.8 | 127 | 5.21 | 354 | 0.57 | 0.071 | 22.8 | 1644 | 2787 | 0.90 | 49.4 | 46 | 71 |
| 94 to 188 | 34.8 | 107 | 7.68 | 495 | 0.85 | 0.007 | 26.8 | 639 | 4544 | 1.16 | 52.2 | 3 | 22 |
| 188 to 281 | 21.6 | 85.1 | 3.93 | 15.6 | 0.69 | 0.003 | 31.4 | 736 | 5380 | 0.97 | 7.65 | 0 | 0 |
| 281 to 375 | 19.1 | 53.8 | 3.15 | 12.9 | 0.47 | 0.002 | 26.3 | 611 | 4514 | 0.89 | 6.72 | 0 | 0 |
| 375 to 469 | 18.4 | 79.3 | 2.88 | 9.91 | 0.42 | 0.002 | 28.6 | 665 | 4908 | 0.96 | 6.75 | 0 | 0 |
| 469 to 563 | 19.6 | 82.2 | 3.52 | 18.7 | 0.67 | 0.001 | 26.5 | 615 | 4544 | 1.19 | 6.77 | 0 | 0 |
| 563 to 657 | 16.8 | 57.1 | 2.82 | 11.8 | 0.39 | 0.001 | 30.6 | 712 | 5265 | 1.07 | 6.50 | 0 | 0 |
| 657 to 750 | 16.5 | 30.6 | 2.50 | 6.64 | 0.17 | 0.001 | 27.3 | 632 | 4687 | 0.95 | 6.51 | 0 | 0 |
| 750 to 844 | 16.6 | 85.7 | 2.61 | 12.2 | 0.27 | 0.002 | 25.8 | 596 | 4427 | 0.94 | 6.37 | 0 | 0 |
| 844 to 938 | 16.2 | 60 | 2.79 | 15.3 | 0.36 | 0.001 | 30.8 | 914 | 4726 | 0.19 | 7.18 | 0 | 9 |
| 938 to 1032 |  |  | 2.52 | 7.73 | 0.043 | 0.000 | 8.98 | 485 | 449 | 0 | 6.11 | 0 | 0 |
| 1032 to 1126 |  |  |  | 12.9 | 0.068 | 0.000 | 0.11 | 2.60 | 1.70 | 0 | 0 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m9 | 47.3 | 102 | 954 | 896 | 67 | 0 | 1.72 | 3.02 | 0.60 | 303 | 3.39 | 10.8 | 5.58 | 8.57 |
| m40 | 32.5 | 82.2 | 914 | 873 | 66 | 0 | 1.08 | 3.59 | 0.60 | 276 | 2.93 | 10.7 | 3.01 | 24.1 |
| m35 | 31.7 | 101 | 949 | 883 | 67 | 0 | 1.70 | 3.03 | 0.58 | 312 | 3.29 | 10.9 | 3.77 | 9.52 |
| m3 | 31.4 | 73.5 | 936 | 895 | 67 | 0 | 1.08 | 3.56 | 0.60 | 272 | 2.99 | 10.9 | 3.64 | 30.6 |
| m25 | 31.3 | 85.8 | 934 | 892 | 67 | 0 | 1.08 | 3.56 | 0.60 | 272 | 2.96 | 10.9 | 3.32 | 24 |
| m52 | 30.6 | 93.9 | 919 | 817 | 66 | 0 | 1.67 | 3.08 | 0.58 | 312 | 3.28 | 10.9 | 3.54 | 13.2 |
| m24 | 29.8 | 106 | 960 | 899 | 67 | 0 | 0.78 | 4.01 | 0.55 | 280 | 2.80 | 10.6 | 2.93 | 18.3 |
| m47 | 29.7 | 73.9 | 926 | 885 | 66 | 0 | 1.09 | 3.57 | 0.59 | 274 | 2.91 | 10.6 | 2.35 | 17.2 |
| m8 | 29 | 127 | 955 | 895 | 67 | 0 | 0.77 | 3.99 | 0.56 | 279 | 2.87 | 10.9 | 4.44 | 40.1 |
| m58 | 28.5 | 92.1 | 961 | 899 | 66 | 1 | 0.78 | 3.98 | 0.56 | 285 | 2.81 | 10.7 | 3.97 | 18.3 |
| m13 | 28.1 | 104 | 958 | 899 | 67 | 0 | 0.77 | 4 | 0.56 | 285 | 2.80 | 11.2 | 3.13 | 15.2 |
| m33 | 27.2 | 89.6 | 928 | 886 | 67 | 0 | 0.91 | 3.84 | 0.56 | 286 | 2.49 | 11 | 5.87 | 8.05 |
| m27 | 27.1 | 81.2 | 917 | 875 | 67 | 0 | 0.91 | 3.84 | 0.55 | 300 | 2.51 | 10.9 | 5.99 | 8.17 |
| m31 | 26.7 | 118 | 954 | 894 | 67 | 0 | 0.79 | 3.97 | 0.56 | 284 | 2.87 | 10.8 | 4.65 | 14.7 |
| m19 | 26.4 | 69.4 | 938 | 899 | 67 | 0 | 0.92 | 3.82 | 0.56 | 295 | 2.49 | 11.4 | 4.49 | 9.24 |
| m41 | 26.1 | 72.4 | 938 | 899 | 66 | 0 | 0.91 | 3.82 | 0.56 | 290 | 2.48 | 10.7 | 7.98 | 8.97 |
| m34 | 25.2 | 90.3 | 928 | 886 | 67 | 0 | 0.91 | 3.82 | 0.56 | 291 | 2.54 | 10.9 | 6.40 | 13.3 |
| m14 | 24.8 | 74.1 | 902 | 859 | 67 | 0 | 0.93 | 3.78 | 0.56 | 286 | 2.53 | 10.8 | 7.37 | 8.43 |
| m7 | 22.7 | 73.3 | 932 | 892 | 67 | 0 | 0.22 | 4.78 | 0.47 | 277 | 2.03 | 11.4 | 6.31 | 40.6 |
| m6 | 20.6 | 117 | 917 | 872 | 67 | 0 | 0.79 | 4 | 0.57 | 282 | 2.32 | 10.8 | 6.44 | 11.5 |
| m30 | 20.3 | 50.9 | 901 | 860 | 67 | 0 | 0.38 | 4.50 | 0.50 | 304 | 2.13 | 10.8 | 8.52 | 10.2 |
| m15 | 20 | 42.3 | 905 | 866 | 67 | 0 | 0.32 | 4.61 | 0.49 | 273 | 2.08 | 11 | 6.26 | 8.97 |
| m29 | 19.9 | 40.5 | 924 | 882 | 67 | 0 | 0.10 | 4.87 | 0.50 | 281 | 2.08 | 10.9 | 5.25 | 34.9 |
| m12 | 19.9 | 47.9 | 920 | 884 | 67 | 0 | 0.32 | 4.61 | 0.50 | 274 | 2.08 | 10.9 | 7.56 | 39.4 |
| m11 | 19.7 | 45.3 | 937 | 898 | 67 | 0 | 0.16 | 4.84 | 0.47 | 278 | 1.94 | 11 | 5.45 | 22.4 |
| m56 | 19.7 | 61.1 | 937 | 889 | 66 | 0 | 0.38 | 4.57 | 0.50 | 319 | 2.15 | 11.2 | 6.12 | 7.30 |
| m50 | 19.4 | 54.4 | 935 | 895 | 66 | 0 | 0.41 | 4.53 | 0.49 | 314 | 2.14 | 10.7 | 6.40 | 6.65 |
| m21 | 19.3 | 63.9 | 934 | 896 | 67 | 0 | 0.56 | 4.42 | 0.46 | 321 | 2.06 | 10.8 | 5.26 | 11.5 |
| m10 | 19.3 | 41.8 | 934 | 897 | 67 | 0 | 0.22 | 4.74 | 0.49 | 280 | 2.01 | 10.9 | 6.53 | 10.1 |
| m4 | 19 | 41.9 | 933 | 894 | 67 | 0 | 0.16 | 4.89 | 0.45 | 272 | 1.94 | 10.9 | 4.95 | 9.47 |
| m28 | 19 | 45.3 | 936 | 894 | 67 | 0 | 0.25 | 4.71 | 0.49 | 289 | 2.06 | 10.9 | 7.25 | 9.66 |
| m59 | 18.8 | 53.7 | 946 | 899 | 66 | 0 | 0.16 | 4.86 | 0.46 | 252 | 1.95 | 10.8 | 6.18 | 40.9 |
| m32 | 18.7 | 45.1 | 930 | 892 | 67 | 0 | 0.093 | 4.92 | 0.47 | 310 | 1.88 | 11.5 | 7.99 | 8.30 |
| m57 | 18.3 | 61.3 | 940 | 898 | 66 | 0 | 0.41 | 4.53 | 0.49 | 287 | 2.15 | 10.7 | 7.26 | 9.27 |
| m17 | 18.2 | 40.4 | 930 | 885 | 67 | 0 | 0.23 | 4.77 | 0.47 | 291 | 2.05 | 10.9 | 4.92 | 16.3 |
| m22 | 18 | 44.4 | 925 | 888 | 67 | 0 | 0.32 | 4.60 | 0.50 | 321 | 2.06 | 11.1 | 7.63 | 32.6 |
| m5 | 17.9 | 53.3 | 909 | 866 | 67 | 0 | 0.15 | 4.89 | 0.46 | 272 | 1.95 | 10.9 | 4.92 | 52.2 |
| m16 | 17.8 | 45.9 | 922 | 885 | 67 | 0 | 0.22 | 4.74 | 0.49 | 276 | 2.02 | 10.8 | 6.40 | 8.48 |
| m42 | 17.5 | 78.5 | 919 | 880 | 66 | 0 | 1.02 | 3.91 | 0.48 | 352 | 2.24 | 10.8 | 4.84 | 8.42 |
| m39 | 17.2 | 39.9 | 916 | 878 | 67 | 0 | 0.092 | 4.94 | 0.45 | 304 | 1.88 | 10.9 | 7.59 | 9.14 |
| m45 | 17.2 | 42.4 | 924 | 884 | 66 | 0 | 0.39 | 4.57 | 0.47 | 288 | 2.15 | 10.7 | 6.98 | 9.08 |
| m18 | 17.1 | 28.1 | 937 | 899 | 67 | 0 | 0.076 | 4.98 | 0.45 | 274 | 1.92 | 11 | 7.59 | 8.73 |
| m0 | 16.7 | 79.3 | 920 | 881 | 67 | 0 | 0.96 | 3.95 | 0.49 | 371 | 2.18 | 10.9 | 6.20 | 9.12 |
| m38 | 16.5 | 38.6 | 911 | 871 | 67 | 0 | 0.21 | 4.76 | 0.48 | 276 | 2.03 | 10.9 | 6.56 | 8.90 |
| m54 | 16.5 | 43.2 | 929 | 891 | 66 | 0 | 0.090 | 5 | 0.44 | 292 | 2 | 10.7 | 5.44 | 35.3 |
| m2 | 16.4 | 42.2 | 934 | 894 | 67 | 0 | 0.18 | 4.86 | 0.45 | 271 | 2.06 | 10.9 | 5.57 | 49.4 |
| m44 | 16.4 | 38.2 | 932 | 893 | 66 | 0 | 0.087 | 4.93 | 0.48 | 285 | 2.10 | 10.7 | 4.78 | 10.1 |
| m26 | 16.3 | 42.1 | 917 | 877 | 67 | 0 | 0.092 | 4.93 | 0.46 | 286 | 1.87 | 11 | 8.49 | 8.75 |
| m55 | 16.1 | 31.2 | 935 | 898 | 66 | 0 | 0.064 | 5.02 | 0.43 | 272 | 1.94 | 10.7 | 6.50 | 9.52 |
| m36 | 16.1 | 31.8 | 935 | 897 | 67 | 0 | 0.15 | 4.85 | 0.47 | 276 | 1.94 | 10.9 | 6.75 | 13.2 |
| m53 | 16 | 27.7 | 933 | 894 | 66 | 0 | 0.091 | 4.95 | 0.45 | 291 | 1.89 | 10.9 | 7.64 | 7 |
| m1 | 15.9 | 29.6 | 937 | 900 | 67 | 0 | 0.069 | 5 | 0.44 | 284 | 1.92 | 10.9 | 7.19 | 26.9 |
| m48 | 15.7 | 34.7 | 934 | 895 | 66 | 0 | 0.098 | 4.93 | 0.45 | 298 | 1.89 | 10.8 | 8.43 | 8.97 |
| m23 | 15.6 | 33.1 | 917 | 878 | 67 | 0 | 0.092 | 4.95 | 0.45 | 294 | 1.89 | 10.9 | 8.70 | 35.2 |
| m43 | 15.5 | 24.4 | 932 | 891 | 66 | 0 | 0.029 | 5.05 | 0.44 | 247 | 1.87 | 10.8 | 7.66 | 8.80 |
| m49 | 15.4 | 25.6 | 920 | 883 | 66 | 0 | 0.068 | 5.04 | 0.43 | 285 | 1.93 | 10.8 | 6.27 | 7.70 |
| m46 | 15.3 | 30.7 | 929 | 888 | 66 | 0 | 0.087 | 5 | 0.43 | 285 | 1.89 | 10.8 | 6.19 | 8.04 |
| m51 | 15.1 | 48.6 | 938 | 900 | 66 | 0 | 0.10 | 5 | 0.43 | 292 | 1.97 | 10.7 | 6.77 | 8.98 |
| m20 | 15.1 | 27.3 | 918 | 878 | 67 | 0 | 0.030 | 5.05 | 0.44 | 268 | 1.88 | 10.9 | 7.16 | 8.83 |
| m37 | 15 | 30.2 | 938 | 899 | 67 | 0 | 0.093 | 4.96 | 0.45 | 286 | 1.89 | 11.4 | 6.81 | 7.62 |
