# The second morning at 7acca02a, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-storm-against-0.3.0.md#the-ratio). Only the names of the machines and of their two network relays are changed.
The disks of m2, m4, m10, m38, m39, m41, m44 and m48 were checked, and no others.

### How long it took

The records end at 1059 s. Of 4000 desktops 4000 were ready, and 0 count with their waits so far. Of 297122791 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 78.6 | 6.58 | 11.9 |
| That of the median desktop | 16.8 | 6.58 | 2.56 |
| Until all desktops were ready | 985 | 929 | 1.06 |
| Until all their writes were logged | 987 | 929 | 1.06 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 15 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1397 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 899 s, and would then be ready in 29.7 s. In whole ops the array needs 8.57 s to give each block of the images that was read, and 237 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 891 | 898 | 899 | 1.34 |
| Machines: all their desktops are ready | 935 | 952 | 985 | 32.3 |
| Machines: all their writes are logged | 938 | 954 | 987 | 32.3 |
| The drain has ended | 996 | 996 | 996 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 484 | 850 | 985 | 135 |
| Desktops: ready, from their own power-on | 41.3 | 57.1 | 154 | 96.6 |
| Desktops: the storage wait in that | 16.8 | 31 | 119 | 88.2 |
| Desktops: their longest stall | 0.17 | 0.44 | 3.48 | 3.04 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 297122791 | 0.096 | 3.08 | 11.6 | 201 |
| Writes | 18433964 | 2.36 | 16.4 | 34.6 | 419 |
| Flushes | 1092000 | 0.14 | 3.28 | 10.2 | 110 |
| Attaches | 4000 | 160 | 1107 | 1686 | 3305 |
| How late the generators sent | 316648755 | 0.022 | 0.45 | 2.18 | 73.9 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 20.5 | 17.2 | 92.5 |
| Attaching and opening | 0.24 | 0.24 | 0.34 |
| Reads that took under 0.25 ms | 3.77 | 3.96 | 2.11 |
| Up to 1 ms | 1.96 | 1.48 | 6.84 |
| Up to 4 ms | 1.71 | 0.75 | 19.1 |
| Up to 33 ms | 0.86 | 0.15 | 23.9 |
| Longer | 0.027 | 0.003 | 0.77 |
| Writes and flushes | 11.9 | 10.6 | 39.5 |
| **Its machine during its boot:** cores stolen | 0.55 | 0.34 | 3.42 |
| Cores idle | 4.16 | 4.36 | 2.04 |
| Received, MB/s | 6.23 | 6.81 | 0.88 |
| Round trip, median, ms | 2.33 | 2.10 | 6.35 |

Half of the slowest 1% had powered on after 722 s, and 90% after 817 s: 3 on m24, 22 on m28, 8 on m3, 7 on m57.

### The machines' time, until 90% had their desktops ready (952 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 17.9 | 12.9 | 28 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.29 | 0.26 | 0.28 | 0.39 |
| In the kernel for them, which includes sending | 0.71 | 0.57 | 0.90 | 1.79 |
| In interrupts, which includes receiving | 0.095 | 0.077 | 0.10 | 0.29 |
| Stolen by other virtual machines | 0.50 | 0.12 | 1.32 | 0.91 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.001 | 0.013 |
| Idle | 4.43 | 5 | 3.51 | 4.60 |
| **Cores used by array** | 0 | 0 | 0 | 0.80 |
| Of that, in the kernel | 0 | 0 | 0 | 0.57 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.006 | 0.083 |
| Of that, in the kernel | 0.003 | 0.003 | 0.004 | 0.017 |
| **Cores used by daemons** | 0.55 | 0.49 | 0.62 | 0 |
| Of that, in the kernel | 0.34 | 0.29 | 0.42 | 0 |
| Of that, threads named `background` | 0.019 | 0.015 | 0.023 | 0 |
| Of that, threads named `blockpool` | 0.35 | 0.35 | 0.33 | 0 |
| Of that, threads named `hits` | 0.14 | 0.091 | 0.22 | 0 |
| **Cores used by generators** | 0.25 | 0.20 | 0.31 | 0 |
| Of that, in the kernel | 0.19 | 0.15 | 0.25 | 0 |
| **Cores used by kernel** | 0.091 | 0.079 | 0.095 | 0.55 |
| Of that, in the kernel | 0.091 | 0.079 | 0.095 | 0.55 |
| **Cores used by the tunnel** | 0.14 | 0.12 | 0.15 | 0.52 |
| Of that, in the kernel | 0.11 | 0.090 | 0.12 | 0.42 |
| **Cores used by the relay under the tunnel** | 0.13 | 0.10 | 0.14 | 0.68 |
| Of that, in the kernel | 0.12 | 0.097 | 0.14 | 0.66 |
| Threads of daemons that wait for a core | 0.075 | 0.036 | 0.28 | 0 |
| Threads of generators that wait for a core | 0.025 | 0.015 | 0.071 | 0 |
| Thousands of switches between threads a second | 28.8 | 29.7 | 25.2 | 69 |
| **Sent, MB/s** | 11.1 | 11 | 11 | 17.4 |
| Received, MB/s | 6.21 | 6.66 | 4.47 | 303 |
| TCP segments sent again, a second | 0.13 | 0.81 | 0.52 | 0 |
| Round trip before the start, median, ms | 2.40 | 1.97 | 2.50 | 2.72 |
| Round trip, median, ms | 2.21 | 1.84 | 2.88 | 6.15 |
| Round trip, the slowest 1%, ms | 17.2 | 14.1 | 22.3 | 356 |

### The cluster, until all writes were logged (987 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 8680 |
| In whole blocks: already on their host | 9070 |
| Waited for from another host | 0.49 |
| Waited for from the array | 0 |
| Sent between hosts for the pool, GB | 18.6 |
| The same, % of what was read | 0.21 |
| Written by desktops, GB | 310 |
| Sent between hosts for the logs, GB | 315 |
| Messages between hosts, millions | 52.8 |
| Messages dropped | 0 |
| Links that broke or could not be made | 0 |
| Homes passed by | 0 |
| Directory entries moved, millions | 0 |
| Peers replaced | 3 |
| Takeovers, of which each attach and each close is one | 10342 |
| The daemons' CPU for a request, µs | 100 |
| The oldest unlogged write, s | 80.9 |
| Read from the array, GB | 15.9 |
| Written to the array, GB | 285 |
| The array was busy, % | 27 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 88 | 16.5 | 70 | 2.71 | 10.5 | 0.42 | 0.060 | 27.8 | 2413 | 3072 | 1.09 | 6.29 | 0 | 0 |
| 88 to 176 | 15.8 | 63.6 | 2.68 | 10 | 0.37 | 0.009 | 30.9 | 784 | 5301 | 0.96 | 7.82 | 0 | 0 |
| 176 to 265 | 16 | 67.9 | 2.76 | 13 | 0.39 | 0.004 | 26.8 | 628 | 4647 | 1.07 | 6.71 | 0 | 3 |
| 265 to 353 | 14.6 | 59.1 | 2.69 | 12.1 | 0.38 | 0.003 | 27.6 | 646 | 4788 | 1.06 | 6.97 | 0 | 0 |
| 353 to 441 | 15.6 | 44.8 | 2.65 | 12.3 | 0.38 | 0.006 | 28 | 651 | 4864 | 1.66 | 15.9 | 0 | 0 |
| 441 to 529 | 17.7 | 63.8 | 2.80 | 47.2 | 0.39 | 0.037 | 25 | 551 | 4363 | 5.83 | 59.6 | 0 | 0 |
| 529 to 618 | 20.4 | 119 | 3.35 | 43.7 | 0.62 | 0.049 | 29.8 | 681 | 5188 | 3.27 | 80.9 | 0 | 0 |
| 618 to 706 | 18 | 106 | 3.51 | 28 | 0.72 | 0.023 | 29.2 | 678 | 5055 | 3.20 | 68.8 | 0 | 0 |
| 706 to 794 | 19.6 | 106 | 3.65 | 21.4 | 0.74 | 0.009 | 26.6 | 632 | 4596 | 1.51 | 34.1 | 0 | 0 |
| 794 to 882 | 16.7 | 103 | 3.33 | 20.5 | 0.65 | 0.010 | 26.5 | 628 | 4575 | 0.92 | 18.8 | 0 | 0 |
| 882 to 971 | 18.1 | 63.3 | 3.60 | 15.8 | 0.44 | 0.001 | 22.3 | 772 | 3032 | 0.016 | 6.49 | 0 | 0 |
| 971 to 1059 |  |  | 4.34 | 11.7 | 0.13 | 0.000 | 3.85 | 319 | 119 | 0 | 5.84 | 0 | 0 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m39 | 35.8 | 70 | 967 | 894 | 67 | 0 | 1.38 | 2.94 | 0.78 | 141 | 3.39 | 10.9 | 2.22 | 24.9 |
| m57 | 29 | 91.3 | 985 | 898 | 66 | 0 | 1.63 | 3.22 | 0.56 | 131 | 3.05 | 10.8 | 3.65 | 16.9 |
| m55 | 27.7 | 74.7 | 937 | 885 | 66 | 0 | 1.36 | 3.38 | 0.60 | 132 | 2.80 | 10.9 | 4.88 | 20.5 |
| m46 | 26.4 | 67.9 | 936 | 891 | 66 | 0 | 1.09 | 3.72 | 0.59 | 149 | 2.63 | 11.5 | 5.51 | 24.9 |
| m28 | 25.9 | 119 | 978 | 876 | 67 | 0 | 1.87 | 3.70 | 0.60 | 143 | 3.13 | 10.8 | 3.89 | 21 |
| m42 | 23 | 32.2 | 929 | 882 | 66 | 0 | 0.58 | 4.12 | 0.61 | 136 | 2.27 | 10.9 | 6.64 | 14.8 |
| m44 | 22.4 | 41.7 | 932 | 890 | 66 | 0 | 0.56 | 4.28 | 0.59 | 132 | 2.21 | 11 | 6.22 | 45.6 |
| m41 | 21.9 | 42.1 | 959 | 895 | 66 | 0 | 0.94 | 3.75 | 0.60 | 140 | 2.40 | 11.4 | 6.36 | 23.9 |
| m3 | 21.1 | 87.4 | 954 | 895 | 67 | 0 | 1.27 | 3.70 | 0.53 | 134 | 2.49 | 11.1 | 4.19 | 17.3 |
| m4 | 20.8 | 47.6 | 937 | 893 | 67 | 0 | 0.74 | 4 | 0.61 | 138 | 2.39 | 11 | 6.83 | 13.7 |
| m48 | 20.7 | 37.9 | 917 | 884 | 66 | 0 | 0.86 | 3.82 | 0.58 | 145 | 2.48 | 11.1 | 6.62 | 15.5 |
| m13 | 20.7 | 28.1 | 939 | 894 | 67 | 0 | 0.74 | 4.21 | 0.54 | 144 | 2.22 | 11 | 3.80 | 68.7 |
| m1 | 20.1 | 33.7 | 919 | 882 | 67 | 0 | 0.50 | 4.35 | 0.59 | 134 | 2.26 | 11.1 | 5.99 | 55 |
| m45 | 19.6 | 35.4 | 947 | 892 | 66 | 0 | 0.19 | 4.81 | 0.51 | 128 | 2.93 | 10.8 | 4.80 | 21.1 |
| m17 | 19.1 | 30 | 935 | 888 | 67 | 0 | 0.57 | 4.31 | 0.53 | 126 | 2.16 | 11.3 | 6.51 | 11 |
| m56 | 19.1 | 33.9 | 940 | 894 | 66 | 0 | 0.32 | 4.47 | 0.61 | 126 | 2.23 | 10.9 | 7.34 | 42.9 |
| m25 | 18.9 | 66.9 | 938 | 886 | 67 | 0 | 0.62 | 4.04 | 0.66 | 127 | 2.41 | 11 | 6.94 | 80.6 |
| m31 | 18.7 | 47.5 | 944 | 893 | 67 | 0 | 0.75 | 4.20 | 0.54 | 133 | 2.37 | 10.9 | 4.74 | 45.8 |
| m10 | 18.3 | 35 | 911 | 872 | 67 | 0 | 0.56 | 4.29 | 0.58 | 129 | 2.36 | 11.1 | 5.53 | 15.1 |
| m30 | 18.1 | 31.7 | 940 | 898 | 67 | 0 | 0.38 | 4.50 | 0.56 | 130 | 2.23 | 11.2 | 7.79 | 33.7 |
| m19 | 18 | 29.7 | 921 | 872 | 67 | 0 | 0.56 | 4.26 | 0.57 | 144 | 2.45 | 10.9 | 5.49 | 29.7 |
| m23 | 17.9 | 73.6 | 945 | 892 | 67 | 0 | 0.81 | 4 | 0.58 | 134 | 2.31 | 11.2 | 5.92 | 22.5 |
| m11 | 17.9 | 25.3 | 899 | 856 | 67 | 0 | 0.31 | 4.54 | 0.59 | 139 | 2.24 | 11 | 7.13 | 21.7 |
| m26 | 17.8 | 64.4 | 937 | 893 | 67 | 0 | 0.58 | 4.22 | 0.61 | 136 | 2.22 | 11.2 | 7.18 | 42.4 |
| m7 | 17.7 | 36.8 | 934 | 895 | 67 | 0 | 0.44 | 4.46 | 0.54 | 133 | 2.30 | 10.9 | 6.15 | 32.1 |
| m12 | 17.7 | 23.1 | 935 | 896 | 67 | 0 | 0.32 | 4.64 | 0.52 | 146 | 2.17 | 10.9 | 5.85 | 47.9 |
| m6 | 17.6 | 23.4 | 936 | 897 | 67 | 0 | 0.25 | 4.65 | 0.58 | 151 | 2.25 | 11.7 | 5.71 | 69.8 |
| m40 | 17.5 | 27.9 | 907 | 862 | 66 | 0 | 0.32 | 4.56 | 0.59 | 137 | 2.07 | 10.9 | 6.67 | 51.7 |
| m58 | 17.4 | 38.5 | 944 | 894 | 66 | 0 | 0.37 | 4.51 | 0.56 | 141 | 2.20 | 11 | 7.79 | 17.1 |
| m2 | 17.4 | 31 | 935 | 889 | 67 | 0 | 0.44 | 4.44 | 0.57 | 138 | 2.23 | 11 | 6.44 | 41.4 |
| m53 | 17.3 | 39.6 | 938 | 873 | 66 | 0 | 0.34 | 4.47 | 0.61 | 140 | 2.35 | 10.8 | 6.46 | 43.2 |
| m18 | 17.1 | 24.4 | 945 | 898 | 67 | 0 | 0.42 | 4.56 | 0.52 | 137 | 2.03 | 11.1 | 6.01 | 57.6 |
| m15 | 17 | 28.8 | 938 | 896 | 67 | 0 | 0.35 | 4.65 | 0.52 | 127 | 2.16 | 11.1 | 6.26 | 20.1 |
| m24 | 16.8 | 87.7 | 953 | 881 | 67 | 0 | 1.37 | 3.57 | 0.54 | 143 | 2.51 | 11 | 4.69 | 17.3 |
| m38 | 16.7 | 25.4 | 936 | 898 | 67 | 0 | 0.15 | 4.83 | 0.57 | 122 | 1.96 | 11.2 | 7.66 | 32.3 |
| m59 | 16.6 | 26.8 | 915 | 873 | 66 | 0 | 0.24 | 4.74 | 0.54 | 143 | 1.97 | 11 | 6.67 | 14.6 |
| m8 | 16.6 | 30.1 | 931 | 892 | 67 | 0 | 0.32 | 4.67 | 0.53 | 127 | 2.19 | 10.9 | 5.96 | 53.7 |
| m43 | 16.6 | 28.8 | 935 | 888 | 66 | 0 | 0.14 | 4.86 | 0.54 | 142 | 1.88 | 11 | 6.77 | 44.3 |
| m27 | 16.2 | 36.1 | 917 | 877 | 67 | 0 | 0.45 | 4.55 | 0.52 | 134 | 2.12 | 11.3 | 6.61 | 16.6 |
| m14 | 15.9 | 25.8 | 941 | 899 | 67 | 0 | 0.32 | 4.66 | 0.53 | 126 | 2.11 | 11.1 | 8.15 | 24.4 |
| m52 | 15.9 | 25.8 | 925 | 886 | 66 | 0 | 0.38 | 4.69 | 0.51 | 139 | 1.94 | 11.6 | 6.89 | 51.9 |
| m22 | 15.8 | 34.1 | 929 | 887 | 67 | 0 | 0.28 | 4.79 | 0.50 | 136 | 1.81 | 11.2 | 7.38 | 73.7 |
| m16 | 15.5 | 22.5 | 918 | 877 | 67 | 0 | 0.17 | 4.79 | 0.55 | 139 | 1.94 | 11.1 | 6.57 | 48.2 |
| m5 | 15.3 | 60 | 930 | 892 | 67 | 0 | 0.50 | 4.47 | 0.54 | 136 | 1.97 | 11.2 | 5.14 | 24.4 |
| m47 | 15.2 | 33.5 | 931 | 893 | 66 | 0 | 0.37 | 4.63 | 0.52 | 132 | 2.03 | 11 | 7.26 | 41.1 |
| m37 | 15.2 | 41.4 | 919 | 882 | 67 | 0 | 0.50 | 4.44 | 0.54 | 136 | 2.06 | 11.2 | 6.75 | 30.2 |
| m54 | 14.7 | 28 | 931 | 893 | 66 | 0 | 0.19 | 4.96 | 0.47 | 139 | 1.78 | 10.9 | 6.16 | 60.6 |
| m33 | 14.6 | 29.8 | 952 | 897 | 67 | 0 | 0.25 | 4.71 | 0.55 | 139 | 2.08 | 11.4 | 6.31 | 25.7 |
| m21 | 14.5 | 38 | 921 | 881 | 67 | 0 | 0.29 | 4.67 | 0.55 | 133 | 2.08 | 11.1 | 6.71 | 33 |
| m9 | 14.5 | 29.6 | 933 | 892 | 67 | 0 | 0.19 | 4.77 | 0.56 | 128 | 1.97 | 11.1 | 5.88 | 18.2 |
| m32 | 14.1 | 29.8 | 886 | 850 | 67 | 0 | 0.25 | 4.74 | 0.53 | 135 | 2.01 | 11.3 | 7.21 | 14.8 |
| m34 | 14.1 | 52.3 | 911 | 873 | 67 | 0 | 0.48 | 4.49 | 0.54 | 133 | 1.99 | 11.2 | 5.42 | 14.1 |
| m20 | 13.7 | 29.4 | 925 | 884 | 67 | 0 | 0.18 | 4.81 | 0.54 | 138 | 1.97 | 11 | 6.46 | 40.9 |
| m29 | 13.5 | 28.1 | 915 | 880 | 67 | 0 | 0.14 | 4.91 | 0.51 | 130 | 1.78 | 11.7 | 8.66 | 80.9 |
| m50 | 13.4 | 25.8 | 936 | 898 | 66 | 0 | 0.14 | 4.86 | 0.55 | 137 | 1.89 | 10.9 | 7.05 | 68.8 |
| m36 | 13.4 | 17.9 | 933 | 896 | 67 | 0 | 0.067 | 5.16 | 0.46 | 124 | 1.91 | 11.2 | 6.10 | 28.9 |
| m35 | 13.4 | 18 | 934 | 898 | 67 | 0 | 0.12 | 4.96 | 0.51 | 121 | 1.85 | 11.1 | 6.88 | 40.3 |
| m51 | 12.9 | 20.9 | 919 | 885 | 66 | 0 | 0.12 | 5.04 | 0.48 | 124 | 1.85 | 11 | 6.52 | 43.4 |
| m0 | 12.8 | 19.5 | 940 | 899 | 67 | 0 | 0.10 | 5.07 | 0.47 | 139 | 1.72 | 11.1 | 6.81 | 70.9 |
| m49 | 11.7 | 24.3 | 889 | 854 | 66 | 0 | 0.17 | 4.90 | 0.47 | 140 | 1.80 | 10.9 | 6.56 | 19.8 |
