# The second morning at 413b4366, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-against-0.3.0.md#the-ratio). Only the names of the machines and of their two network relays are changed.
The records end when the last desktop was ready, so `never` means not by then. No disk was checked.

### How long it took

The records end at 988 s. Of 4000 desktops 4000 were ready, and 0 count with their waits so far. Of 297122791 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 114 | 6.51 | 17.5 |
| That of the median desktop | 22.5 | 6.51 | 3.46 |
| Until all desktops were ready | 986 | 929 | 1.06 |
| Until all their writes were logged | never | 929 |  |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 16 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1370 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 899 s, and would then be ready in 29.6 s. In whole ops the array needs 23.7 s to give each block of the images that was read, and 237 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 891 | 898 | 899 | 1.34 |
| Machines: all their desktops are ready | 931 | 948 | 986 | 38.3 |
| Machines: all their writes are logged | never | never | never |  |
| The drain has ended | never | never | never |  |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 494 | 844 | 986 | 142 |
| Desktops: ready, from their own power-on | 47.2 | 77 | 199 | 122 |
| Desktops: the storage wait in that | 22.5 | 50.4 | 163 | 113 |
| Desktops: their longest stall | 0.17 | 0.39 | 1.86 | 1.47 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 297122791 | 0.13 | 4.23 | 26.5 | 1862 |
| Writes | 18433964 | 2.51 | 34.6 | 91.8 | 1845 |
| Flushes | 1092000 | 0.13 | 3.08 | 9.37 | 64.5 |
| Attaches | 4000 | 139 | 476 | 872 | 1292 |
| How late the generators sent | 316648755 | 0.021 | 0.54 | 2.64 | 81.3 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 28.8 | 23.4 | 136 |
| Attaching and opening | 0.17 | 0.16 | 0.46 |
| Reads that took under 0.25 ms | 4.18 | 4.41 | 1.96 |
| Up to 1 ms | 2.84 | 2.53 | 6.74 |
| Up to 4 ms | 2.67 | 1.46 | 20.9 |
| Up to 33 ms | 1.70 | 0.57 | 34.5 |
| Longer | 0.51 | 0.39 | 3.99 |
| Writes and flushes | 16.7 | 13.9 | 67 |
| **Its machine during its boot:** cores stolen | 0.61 | 0.45 | 3.21 |
| Cores idle | 3.97 | 4.13 | 1.24 |
| Received, MB/s | 41.2 | 40.3 | 54.7 |
| Round trip, median, ms | 3.26 | 2.69 | 14.4 |

Half of the slowest 1% had powered on after 229 s, and 90% after 478 s: 8 on m11, 27 on m17, 5 on m42.

### The machines' time, until 90% had their desktops ready (948 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 26.1 | 14.7 | 60.6 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.31 | 0.27 | 0.30 | 0.38 |
| In the kernel for them, which includes sending | 0.80 | 0.64 | 1.05 | 1.67 |
| In interrupts, which includes receiving | 0.16 | 0.14 | 0.16 | 0.31 |
| Stolen by other virtual machines | 0.60 | 0.16 | 1.76 | 0.67 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.013 |
| Idle | 4.15 | 4.80 | 2.83 | 4.96 |
| **Cores used by array** | 0 | 0 | 0 | 0.71 |
| Of that, in the kernel | 0 | 0 | 0 | 0.49 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.006 | 0.080 |
| Of that, in the kernel | 0.003 | 0.003 | 0.005 | 0.014 |
| **Cores used by daemons** | 0.52 | 0.42 | 0.61 | 0 |
| Of that, in the kernel | 0.30 | 0.23 | 0.40 | 0 |
| Of that, threads named `blockpool` | 0.38 | 0.30 | 0.46 | 0 |
| Of that, threads named `bulk` | 0.076 | 0.064 | 0.090 | 0 |
| Of that, threads named `heap` | 0.030 | 0.028 | 0.031 | 0 |
| **Cores used by generators** | 0.25 | 0.21 | 0.31 | 0 |
| Of that, in the kernel | 0.19 | 0.16 | 0.26 | 0 |
| **Cores used by kernel** | 0.14 | 0.12 | 0.15 | 0.53 |
| Of that, in the kernel | 0.14 | 0.12 | 0.15 | 0.53 |
| **Cores used by the tunnel** | 0.22 | 0.20 | 0.24 | 0.51 |
| Of that, in the kernel | 0.17 | 0.15 | 0.19 | 0.41 |
| **Cores used by the relay under the tunnel** | 0.21 | 0.18 | 0.24 | 0.68 |
| Of that, in the kernel | 0.20 | 0.17 | 0.24 | 0.66 |
| Threads of daemons that wait for a core | 0.089 | 0.056 | 0.23 | 0 |
| Threads of generators that wait for a core | 0.039 | 0.024 | 0.11 | 0 |
| Thousands of switches between threads a second | 34.5 | 38.4 | 25.2 | 74.6 |
| **Sent, MB/s** | 39.2 | 39.3 | 37.5 | 35.8 |
| Received, MB/s | 35.5 | 36.4 | 33.9 | 240 |
| TCP segments sent again, a second | 0.62 | 3.04 | 3.19 | 0 |
| Round trip before the start, median, ms | 2.46 | 2 | 3.22 | 2.24 |
| Round trip, median, ms | 2.57 | 1.85 | 4.52 | 2.97 |
| Round trip, the slowest 1%, ms | 64.8 | 55.3 | 94.4 | 39.9 |

### The cluster, until all writes were logged (988 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 8680 |
| In whole blocks: already on their host | 8992 |
| Waited for from another host | 77.7 |
| Waited for from the array | 0.058 |
| Sent between hosts for the pool, GB | 1679 |
| The same, % of what was read | 19.3 |
| Written by desktops, GB | 310 |
| Sent between hosts for the logs, GB | 317 |
| Messages between hosts, millions | 101 |
| Messages dropped | 5 |
| Links that broke or could not be made | 10 |
| Homes passed by | 134 |
| Directory entries moved, millions | 0.70 |
| Peers replaced |  |
| Takeovers, of which each attach and each close is one | 7289 |
| The daemons' CPU for a request, µs | 93.9 |
| The oldest unlogged write, s | 683 |
| Read from the array, GB | 34.7 |
| Written to the array, GB | 233 |
| The array was busy, % | 23.5 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 82 | 36.3 | 162 | 6.34 | 90.7 | 0.72 | 4.71 | 21.7 | 1781 | 2447 | 1.04 | 7.33 | 13 |  |
| 82 to 165 | 32.6 | 133 | 6.46 | 127 | 0.65 | 5.88 | 23.3 | 678 | 3843 | 8.63 | 77.6 | 55 |  |
| 165 to 247 | 27.2 | 157 | 5.38 | 112 | 0.74 | 3.27 | 26 | 875 | 4209 | 12.2 | 157 | 43 |  |
| 247 to 329 | 25.5 | 163 | 4.76 | 75.9 | 0.78 | 1.87 | 22.7 | 845 | 3592 | 17.5 | 232 | 19 |  |
| 329 to 412 | 22.5 | 121 | 4.49 | 56.2 | 0.77 | 1.23 | 25.6 | 948 | 4081 | 22 | 286 | 1 |  |
| 412 to 494 | 20.5 | 130 | 4.09 | 48.6 | 0.61 | 1.21 | 17.1 | 588 | 2774 | 34 | 360 | 0 |  |
| 494 to 577 | 19.1 | 122 | 3.66 | 36.7 | 0.58 | 0.59 | 25.3 | 1006 | 3984 | 38.2 | 431 | 1 |  |
| 577 to 659 | 19.7 | 93.4 | 3.61 | 29.2 | 0.62 | 0.44 | 19.4 | 854 | 2958 | 47.7 | 500 | 0 |  |
| 659 to 741 | 18.9 | 65.5 | 3.07 | 22.5 | 0.48 | 0.35 | 19.8 | 894 | 3009 | 56.9 | 536 | 0 |  |
| 741 to 824 | 16.2 | 81.4 | 2.80 | 22.5 | 0.41 | 0.34 | 25.8 | 1091 | 4001 | 59.9 | 588 | 2 |  |
| 824 to 906 | 16.9 | 65.3 | 2.76 | 18.3 | 0.41 | 0.27 | 27.7 | 1044 | 4367 | 58.1 | 644 | 0 |  |
| 906 to 988 |  |  | 3.09 | 17.3 | 0.39 | 0.24 | 28 | 1136 | 4071 | 43 | 683 | 0 |  |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m17 | 103 | 163 | 933 | 888 | 67 | 0 | 2.38 | 2.31 | 0.56 | 132 | 6.16 | 43.4 | 32.4 | 553 |
| m30 | 62.7 | 99.9 | 946 | 898 | 67 | 0 | 1.78 | 2.84 | 0.56 | 131 | 4.81 | 36.9 | 34.6 | 636 |
| m42 | 55.9 | 130 | 927 | 882 | 66 | 0 | 1.72 | 2.52 | 0.70 | 141 | 4.74 | 36.6 | 34 | 571 |
| m39 | 48.6 | 75.9 | 950 | 894 | 67 | 0 | 1.28 | 2.84 | 0.76 | 140 | 3.96 | 35 | 34.5 | 659 |
| m55 | 47 | 92.3 | 945 | 885 | 66 | 0 | 1.88 | 2.63 | 0.57 | 130 | 4.04 | 35.3 | 33.8 | 550 |
| m28 | 46.1 | 98 | 914 | 876 | 67 | 0 | 1.49 | 3.81 | 0.52 | 140 | 3.38 | 37.8 | 33.8 | 563 |
| m41 | 39.8 | 81.2 | 944 | 895 | 66 | 0 | 1.13 | 3.48 | 0.55 | 138 | 2.88 | 38.2 | 35.2 | 294 |
| m4 | 33.7 | 81.4 | 950 | 893 | 67 | 0 | 0.90 | 3.69 | 0.59 | 137 | 3 | 38.1 | 34.8 | 356 |
| m59 | 32.5 | 61.1 | 917 | 873 | 66 | 0 | 0.78 | 3.68 | 0.64 | 148 | 3.18 | 35.1 | 35.3 | 543 |
| m26 | 30.5 | 58.3 | 930 | 893 | 67 | 0 | 0.73 | 3.68 | 0.68 | 141 | 2.96 | 40.1 | 34.8 | 385 |
| m25 | 30.4 | 66.8 | 928 | 886 | 67 | 0 | 0.61 | 3.90 | 0.62 | 129 | 2.60 | 35.8 | 35.3 | 425 |
| m57 | 30.3 | 82.5 | 986 | 898 | 66 | 0 | 1.28 | 3.58 | 0.47 | 143 | 3.21 | 38.2 | 34 | 356 |
| m53 | 28.1 | 62.9 | 915 | 873 | 66 | 0 | 0.59 | 4.01 | 0.59 | 139 | 2.61 | 38.7 | 35.1 | 519 |
| m11 | 28 | 162 | 903 | 856 | 67 | 0 | 1.49 | 3.10 | 0.61 | 147 | 3.65 | 38.6 | 33.7 | 423 |
| m56 | 27.7 | 70.3 | 977 | 894 | 66 | 0 | 0.55 | 4.01 | 0.59 | 151 | 2.59 | 38.8 | 35.3 | 271 |
| m48 | 27.4 | 56.1 | 920 | 884 | 66 | 0 | 0.95 | 3.70 | 0.52 | 135 | 2.78 | 39.5 | 35.4 | 444 |
| m33 | 26.5 | 77 | 942 | 897 | 67 | 0 | 1.21 | 3.29 | 0.58 | 142 | 3.09 | 36.9 | 34.8 | 382 |
| m40 | 25.9 | 66.8 | 909 | 862 | 66 | 0 | 0.31 | 4.40 | 0.55 | 138 | 2.22 | 36.9 | 35.8 | 104 |
| m58 | 25.9 | 75.6 | 933 | 894 | 66 | 0 | 0.69 | 4.20 | 0.47 | 132 | 2.39 | 40.6 | 36 | 399 |
| m44 | 25.4 | 48 | 931 | 890 | 66 | 0 | 0.64 | 4 | 0.57 | 132 | 2.43 | 37.6 | 35.5 | 335 |
| m23 | 25.3 | 49.6 | 933 | 892 | 67 | 0 | 0.56 | 4.08 | 0.55 | 134 | 2.52 | 37.6 | 35.5 | 256 |
| m43 | 24.9 | 53.4 | 933 | 888 | 66 | 0 | 0.41 | 4.18 | 0.60 | 147 | 2.35 | 37.2 | 36.1 | 321 |
| m38 | 24.7 | 49 | 938 | 898 | 67 | 0 | 0.31 | 4.37 | 0.58 | 124 | 2.22 | 40.6 | 36.7 | 179 |
| m18 | 23.9 | 70.2 | 948 | 898 | 67 | 0 | 1.01 | 3.72 | 0.48 | 133 | 2.81 | 39.5 | 35.9 | 383 |
| m45 | 23.9 | 51.3 | 938 | 892 | 66 | 0 | 0.20 | 4.55 | 0.49 | 154 | 3.24 | 36.1 | 34.5 | 645 |
| m12 | 22.7 | 83.5 | 944 | 896 | 67 | 0 | 0.94 | 3.76 | 0.48 | 149 | 3.03 | 39.8 | 35.6 | 427 |
| m31 | 22.5 | 51.9 | 936 | 893 | 67 | 0 | 0.53 | 4.16 | 0.56 | 137 | 2.60 | 39.5 | 35.3 | 514 |
| m29 | 22.5 | 47 | 919 | 880 | 67 | 0 | 0.20 | 4.62 | 0.49 | 144 | 2.01 | 43.7 | 36.4 | 107 |
| m24 | 22.3 | 53.5 | 916 | 881 | 67 | 0 | 0.59 | 4.29 | 0.44 | 140 | 2.11 | 40.9 | 36.1 | 115 |
| m27 | 22 | 70.4 | 914 | 877 | 67 | 0 | 0.49 | 4.38 | 0.46 | 136 | 2.18 | 41.5 | 35.7 | 188 |
| m19 | 21.9 | 47 | 922 | 872 | 67 | 0 | 0.43 | 4.38 | 0.49 | 141 | 2.44 | 39.9 | 35.3 | 256 |
| m3 | 21.8 | 59 | 929 | 895 | 67 | 0 | 0.55 | 4.39 | 0.42 | 139 | 2.07 | 42.1 | 35.5 | 111 |
| m9 | 21.6 | 36.3 | 928 | 892 | 67 | 0 | 0.55 | 4.13 | 0.54 | 131 | 2.43 | 43.3 | 35.6 | 320 |
| m37 | 21.4 | 65 | 930 | 882 | 67 | 0 | 0.35 | 4.41 | 0.52 | 138 | 2.14 | 40.7 | 36.3 | 165 |
| m54 | 21.3 | 41.3 | 940 | 893 | 66 | 0 | 0.24 | 4.71 | 0.43 | 141 | 1.97 | 40.9 | 36.5 | 94.6 |
| m16 | 21.2 | 55 | 917 | 877 | 67 | 0 | 0.23 | 4.48 | 0.54 | 136 | 2.12 | 37.5 | 36.7 | 178 |
| m7 | 21.2 | 51 | 938 | 895 | 67 | 0 | 0.46 | 4.38 | 0.47 | 125 | 2.46 | 39.4 | 34.8 | 425 |
| m2 | 21 | 61.2 | 934 | 889 | 67 | 0 | 0.78 | 3.89 | 0.56 | 149 | 2.59 | 38.6 | 35.3 | 370 |
| m52 | 20.1 | 50 | 930 | 886 | 66 | 0 | 0.19 | 4.66 | 0.49 | 154 | 2.05 | 37.1 | 36.2 | 103 |
| m15 | 20 | 77.4 | 938 | 896 | 67 | 0 | 0.19 | 4.69 | 0.47 | 126 | 2.10 | 38.9 | 36.3 | 278 |
| m51 | 20 | 43.3 | 921 | 885 | 66 | 0 | 0.45 | 4.44 | 0.44 | 130 | 2.17 | 37.8 | 35.9 | 214 |
| m36 | 19.5 | 43.7 | 936 | 896 | 67 | 0 | 0.19 | 4.78 | 0.43 | 128 | 2.07 | 39.9 | 35.9 | 379 |
| m6 | 19.3 | 40.5 | 939 | 897 | 67 | 0 | 0.17 | 4.66 | 0.50 | 141 | 2.24 | 37.9 | 35.5 | 435 |
| m10 | 19.1 | 87 | 910 | 872 | 67 | 0 | 0.18 | 4.77 | 0.44 | 130 | 1.90 | 39.8 | 35.9 | 96.3 |
| m21 | 18.9 | 59.9 | 925 | 881 | 67 | 0 | 0.28 | 4.39 | 0.58 | 145 | 2.20 | 43.3 | 36.2 | 247 |
| m46 | 18.2 | 47.4 | 950 | 891 | 66 | 0 | 0.64 | 4.28 | 0.43 | 131 | 2.33 | 37 | 35.7 | 206 |
| m50 | 17.9 | 42.7 | 938 | 898 | 66 | 0 | 0.040 | 4.71 | 0.54 | 145 | 2 | 42.7 | 36.8 | 175 |
| m8 | 17.7 | 33.3 | 932 | 892 | 67 | 0 | 0.12 | 4.65 | 0.54 | 126 | 2.23 | 36.3 | 35.6 | 295 |
| m1 | 17.5 | 81.3 | 929 | 882 | 67 | 0 | 0.25 | 4.76 | 0.42 | 129 | 1.92 | 42.6 | 36.5 | 143 |
| m20 | 17.4 | 36.2 | 926 | 884 | 67 | 0 | 0.11 | 4.71 | 0.49 | 138 | 2.01 | 41.7 | 35.4 | 180 |
| m13 | 16.9 | 29.3 | 939 | 894 | 67 | 0 | 0.42 | 4.39 | 0.49 | 145 | 2.08 | 42.4 | 35.4 | 165 |
| m5 | 16.9 | 49.5 | 928 | 892 | 67 | 0 | 0.38 | 4.39 | 0.51 | 134 | 2.15 | 39 | 36.2 | 89.4 |
| m14 | 16.9 | 76.6 | 935 | 899 | 67 | 0 | 0.11 | 4.80 | 0.47 | 126 | 1.90 | 43 | 36.8 | 136 |
| m22 | 16.8 | 50.7 | 922 | 887 | 67 | 0 | 0.33 | 4.67 | 0.41 | 136 | 1.91 | 38.9 | 36.5 | 47.6 |
| m34 | 15.4 | 45 | 911 | 873 | 67 | 0 | 0.15 | 4.82 | 0.44 | 140 | 1.87 | 39.8 | 37.1 | 64.3 |
| m32 | 15.2 | 40.9 | 890 | 850 | 67 | 0 | 0.24 | 4.72 | 0.43 | 141 | 1.92 | 39.1 | 36.4 | 171 |
| m0 | 15.1 | 53.2 | 938 | 899 | 67 | 0 | 0.16 | 4.81 | 0.42 | 141 | 1.81 | 42.3 | 36.8 | 56.3 |
| m35 | 14.9 | 37 | 952 | 898 | 67 | 0 | 0.24 | 4.72 | 0.43 | 131 | 1.94 | 37.7 | 35.6 | 195 |
| m47 | 14.1 | 35 | 931 | 893 | 66 | 0 | 0.13 | 4.90 | 0.40 | 126 | 1.81 | 38.1 | 36.5 | 94.5 |
| m49 | 13.5 | 27.5 | 889 | 854 | 66 | 0 | 0.077 | 4.83 | 0.39 | 142 | 1.72 | 38.8 | 36 | 55.7 |
