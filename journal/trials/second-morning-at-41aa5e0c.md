# The second morning at 41aa5e0c, in full

What `blockpool-lab fleet table` printed for [that run](../where-the-time-goes.md#the-second-run-at-41aa5e0c). Only the names of the machines' two network relays are changed.
The run was stopped before its drain had ended. Nearly all that is "sent between hosts for the pool" is requests to the array, on their way through other hosts.

### How long it took

The records end at 1196 s. Of 4000 desktops 4000 were ready, and 0 count with their waits so far. Of 297132582 reads 0 were wrong, and 15 requests or connections failed.

- desktop 6710 on host 10 at 551.505s: can't change the attachments of disk desktop-6710: host-10 can't serve it yet; see `blockpool status`, and run this again

- desktop 6290 on host 70 at 763.872s: can't change the attachments of disk desktop-6290: host-70 can't serve it yet; see `blockpool status`, and run this again

- desktop 4077 on host 17 at 627.503s: can't change the attachments of disk desktop-4077: host-17 can't serve it yet; see `blockpool status`, and run this again

- desktop 6364 on host 24 at 621.290s: can't change the attachments of disk desktop-6364: host-24 can't serve it yet; see `blockpool status`, and run this again

- desktop 6785 on host 85 at 645.618s: can't change the attachments of disk desktop-6785: host-85 can't serve it yet; see `blockpool status`, and run this again

- desktop 4865 on host 85 at 668.353s: can't change the attachments of disk desktop-4865: host-85 can't serve it yet; see `blockpool status`, and run this again

- desktop 7627 on host 87 at 584.063s: can't change the attachments of disk desktop-7627: host-87 can't serve it yet; see `blockpool status`, and run this again

- desktop 4871 on host 91 at 595.029s: can't change the attachments of disk desktop-4871: host-91 can't serve it yet; see `blockpool status`, and run this again

- desktop 4755 on host 95 at 559.935s: can't change the attachments of disk desktop-4755: host-95 can't serve it yet; see `blockpool status`, and run this again

- desktop 7458 on host 38 at 638.268s: can't change the attachments of disk desktop-7458: host-38 can't serve it yet; see `blockpool status`, and run this again

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 140 | 7.73 | 18.2 |
| That of the median desktop | 26 | 7.73 | 3.36 |
| Until all desktops were ready | 1038 | 931 | 1.12 |
| Until all their writes were logged | never | 931 |  |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 19 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1624 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 900 s, and would then be ready in 30.8 s. In whole ops the array needs 0.62 s to give each block of the images that was read, and 237 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 891 | 899 | 900 | 0.69 |
| Machines: all their desktops are ready | 944 | 968 | 1038 | 69.7 |
| Machines: all their writes are logged | never | never | never |  |
| The drain has ended | never | never | never |  |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 513 | 871 | 1038 | 167 |
| Desktops: ready, from their own power-on | 50.8 | 87.6 | 266 | 178 |
| Desktops: the storage wait in that | 26 | 60.4 | 226 | 165 |
| Desktops: their longest stall | 0.69 | 10.5 | 125 | 114 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 297132582 | 0.14 | 5.11 | 18.7 | 83752 |
| Writes | 18436213 | 2.97 | 23.1 | 50.1 | 125091 |
| Flushes | 1092000 | 0.22 | 5.28 | 15.1 | 104 |
| Attaches | 4000 | 579 | 43487 | 59861 | 64425 |
| How late the generators sent | 316660795 | 0.021 | 0.69 | 3 | 101 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 33.7 | 26.9 | 167 |
| Attaching and opening | 3 | 1.65 | 15.7 |
| Reads that took under 0.25 ms | 4.16 | 4.36 | 2.08 |
| Up to 1 ms | 3.42 | 3.36 | 6.20 |
| Up to 4 ms | 3.12 | 1.95 | 20.7 |
| Up to 33 ms | 2.08 | 0.69 | 37 |
| Longer | 1.26 | 0.56 | 10.1 |
| Writes and flushes | 16.7 | 14.3 | 74.9 |
| **Its machine during its boot:** cores stolen | 0.84 | 0.71 | 3.03 |
| Cores idle | 3.72 | 3.82 | 1.48 |
| Received, MB/s | 14.3 | 15.5 | 15.8 |
| Round trip, median, ms | 3.03 | 2.75 | 7.92 |

Half of the slowest 1% had powered on after 568 s, and 90% after 631 s: 1 on m18, 1 on m19, 1 on m27, 1 on m29, 1 on m35, 12 on m38, 19 on m42, 1 on m47, 2 on m48, 1 on m8.

### The machines' time, until 90% had their desktops ready (968 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 29.5 | 18.1 | 66.7 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.36 | 0.31 | 0.35 | 0.44 |
| In the kernel for them, which includes sending | 0.79 | 0.61 | 1.05 | 1.66 |
| In interrupts, which includes receiving | 0.12 | 0.11 | 0.12 | 0.21 |
| Stolen by other virtual machines | 0.81 | 0.22 | 2.12 | 2.48 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.019 |
| Idle | 3.91 | 4.74 | 2.34 | 3.22 |
| **Cores used by array** | 0 | 0 | 0 | 0.85 |
| Of that, in the kernel | 0 | 0 | 0 | 0.56 |
| **Cores used by blockpool-lab** | 0.005 | 0.004 | 0.007 | 0.11 |
| Of that, in the kernel | 0.004 | 0.003 | 0.005 | 0.037 |
| **Cores used by daemons** | 0.59 | 0.48 | 0.73 | 0 |
| Of that, in the kernel | 0.33 | 0.25 | 0.48 | 0 |
| Of that, threads named `background` | 0.015 | 0.013 | 0.021 | 0 |
| Of that, threads named `blockpool` | 0.33 | 0.28 | 0.34 | 0 |
| Of that, threads named `bulk` | 0.044 | 0.041 | 0.056 | 0 |
| Of that, threads named `hits` | 0.17 | 0.12 | 0.28 | 0 |
| **Cores used by generators** | 0.27 | 0.23 | 0.35 | 0 |
| Of that, in the kernel | 0.21 | 0.17 | 0.29 | 0 |
| **Cores used by kernel** | 0.10 | 0.097 | 0.11 | 0.38 |
| Of that, in the kernel | 0.10 | 0.097 | 0.11 | 0.38 |
| **Cores used by the tunnel** | 0.19 | 0.18 | 0.19 | 0.54 |
| Of that, in the kernel | 0.14 | 0.13 | 0.15 | 0.43 |
| **Cores used by the relay under the tunnel** | 0.16 | 0.14 | 0.18 | 0.62 |
| Of that, in the kernel | 0.15 | 0.13 | 0.17 | 0.60 |
| Threads of daemons that wait for a core | 0.17 | 0.035 | 0.69 | 0 |
| Threads of generators that wait for a core | 0.045 | 0.014 | 0.14 | 0 |
| Thousands of switches between threads a second | 31.2 | 36.2 | 22.1 | 28.5 |
| **Sent, MB/s** | 19.3 | 17.7 | 16 | 5.57 |
| Received, MB/s | 15 | 19.7 | 12.1 | 242 |
| TCP segments sent again, a second | 0.31 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 3.45 | 2.41 | 7.14 | 5.43 |
| Round trip, median, ms | 2.92 | 2.17 | 5.12 | 63.2 |
| Round trip, the slowest 1%, ms | 51 | 52.2 | 57.3 | 1129 |

### The cluster, until all writes were logged (1196 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 8680 |
| In whole blocks: already on their host | 9070 |
| Waited for from another host | 0.49 |
| Waited for from the array | 0.001 |
| Sent between hosts for the pool, GB | 672 |
| The same, % of what was read | 7.74 |
| Written by desktops, GB | 310 |
| Sent between hosts for the logs, GB | 882 |
| Messages between hosts, millions | 87.5 |
| Messages dropped | 165158 |
| Links that broke or could not be made | 19 |
| Homes passed by | 0 |
| Directory entries moved, millions | 12.1 |
| Peers replaced | 569 |
| Takeovers, of which each attach and each close is one | 49516 |
| The daemons' CPU for a request, µs | 137 |
| The oldest unlogged write, s | 716 |
| Read from the array, GB | 19.7 |
| Written to the array, GB | 313 |
| The array was busy, % | 25.3 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 100 | 23.2 | 98.1 | 3.44 | 18.5 | 0.55 | 0.006 | 13.3 | 426 | 2160 | 8.18 | 76.3 | 0 | 0 |
| 100 to 199 | 21.4 | 75.7 | 3.54 | 18.6 | 0.71 | 0.004 | 17.2 | 389 | 2986 | 20.7 | 160 | 0 | 0 |
| 199 to 299 | 23 | 91 | 3.57 | 19.2 | 0.70 | 0.003 | 14.4 | 315 | 2513 | 33.8 | 211 | 0 | 0 |
| 299 to 399 | 21.3 | 133 | 3.37 | 17.1 | 0.64 | 0.002 | 18.6 | 404 | 3258 | 41.9 | 249 | 0 | 1 |
| 399 to 498 | 26.6 | 149 | 3.91 | 149 | 0.83 | 0.29 | 15.2 | 220 | 2749 | 58.6 | 317 | 0 | 0 |
| 498 to 598 | 36.5 | 226 | 4.51 | 262 | 0.93 | 0.91 | 17.3 | 164 | 3235 | 78 | 369 | 0 | 0 |
| 598 to 698 | 36.5 | 221 | 4.95 | 219 | 1.01 | 1.17 | 23 | 355 | 4163 | 91.1 | 463 | 0 | 0 |
| 698 to 797 | 30.1 | 124 | 5.40 | 230 | 1 | 1.04 | 23 | 429 | 4099 | 100 | 550 | 0 | 0 |
| 797 to 897 | 25.9 | 146 | 3.96 | 182 | 0.87 | 0.51 | 34 | 665 | 6032 | 99.6 | 574 | 0 | 0 |
| 897 to 997 | 22.4 | 41.7 | 4.99 | 182 | 0.86 | 0.69 | 43.6 | 1637 | 5645 | 115 | 537 | 0 | 95 |
| 997 to 1096 |  |  | 59.6 | 253 | 0.75 | 0.95 | 46.8 | 1826 | 5322 | 148 | 618 | 0 | 227 |
| 1096 to 1196 |  |  |  | 199 | 0.78 | 1.17 | 37.7 | 314 | 5837 | 123 | 716 | 0 | 246 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m42 | 102 | 185 | 1011 | 880 | 66 | 0 | 2.80 | 1.67 | 0.79 | 177 | 6.12 | 12.6 | 14.2 | 395 |
| m38 | 98.4 | 223 | 989 | 871 | 67 | 1 | 2.82 | 1.89 | 0.69 | 214 | 6.67 | 20.5 | 3.80 | 482 |
| m32 | 58.2 | 84.3 | 968 | 892 | 67 | 0 | 2.48 | 2.06 | 0.63 | 178 | 4.92 | 13 | 18.5 | 465 |
| m15 | 52.9 | 97.1 | 938 | 866 | 67 | 0 | 1.78 | 2.68 | 0.73 | 199 | 4.33 | 21.7 | 4.07 | 474 |
| m40 | 46 | 76.1 | 952 | 873 | 66 | 0 | 1.64 | 2.62 | 0.74 | 202 | 4.18 | 16.3 | 13.7 | 465 |
| m53 | 42.8 | 83.2 | 956 | 894 | 66 | 0 | 1.21 | 3.09 | 0.81 | 174 | 4.48 | 12.1 | 18.4 | 460 |
| m43 | 38.9 | 125 | 950 | 891 | 66 | 0 | 1.33 | 3.18 | 0.66 | 176 | 3.45 | 15.2 | 23 | 473 |
| m24 | 38.8 | 105 | 953 | 899 | 67 | 1 | 1.26 | 3.40 | 0.60 | 190 | 3.58 | 19.3 | 6.97 | 505 |
| m46 | 37.2 | 103 | 954 | 888 | 66 | 0 | 1.71 | 2.87 | 0.63 | 176 | 4.10 | 13.1 | 16.2 | 417 |
| m31 | 34.2 | 137 | 959 | 894 | 67 | 1 | 0.86 | 3.76 | 0.65 | 182 | 3.18 | 22.7 | 9.42 | 446 |
| m36 | 34 | 95.9 | 988 | 897 | 67 | 0 | 0.92 | 3.69 | 0.66 | 186 | 3 | 19.3 | 10.1 | 537 |
| m45 | 32.9 | 134 | 929 | 884 | 66 | 0 | 1.02 | 3.70 | 0.59 | 174 | 3.06 | 25.1 | 7.45 | 494 |
| m56 | 32.2 | 59.8 | 954 | 889 | 66 | 0 | 1.15 | 3.60 | 0.57 | 183 | 3.01 | 12.9 | 17.2 | 409 |
| m5 | 31.6 | 67.7 | 917 | 866 | 67 | 0 | 1.43 | 3.14 | 0.63 | 203 | 3.66 | 14.9 | 13.9 | 489 |
| m2 | 30.1 | 67.5 | 964 | 894 | 67 | 0 | 0.74 | 3.65 | 0.75 | 177 | 3.14 | 17.9 | 17.1 | 458 |
| m48 | 29.5 | 226 | 961 | 895 | 66 | 1 | 0.73 | 3.78 | 0.72 | 213 | 3.02 | 22.4 | 8.46 | 510 |
| m35 | 29.5 | 146 | 1038 | 883 | 67 | 1 | 0.71 | 4.07 | 0.56 | 183 | 2.56 | 24.8 | 8.34 | 478 |
| m54 | 29.2 | 64 | 944 | 891 | 66 | 0 | 0.99 | 3.53 | 0.61 | 201 | 2.99 | 16.9 | 19.6 | 467 |
| m29 | 28.8 | 148 | 941 | 882 | 67 | 0 | 0.62 | 3.93 | 0.72 | 230 | 2.88 | 21.5 | 7.75 | 452 |
| m8 | 28.7 | 142 | 989 | 895 | 67 | 0 | 1.46 | 3.27 | 0.58 | 187 | 3.46 | 20.4 | 6.51 | 479 |
| m9 | 28.4 | 104 | 952 | 896 | 67 | 0 | 0.70 | 3.99 | 0.62 | 180 | 2.65 | 24.7 | 11.4 | 524 |
| m27 | 28.1 | 183 | 921 | 875 | 67 | 1 | 0.87 | 3.89 | 0.57 | 186 | 2.73 | 21.7 | 8.20 | 458 |
| m39 | 27.9 | 68.3 | 935 | 878 | 67 | 0 | 0.66 | 4.05 | 0.59 | 184 | 2.57 | 24.1 | 10.2 | 464 |
| m12 | 27.7 | 79.1 | 928 | 884 | 67 | 0 | 0.80 | 3.93 | 0.59 | 205 | 2.82 | 23 | 7.33 | 493 |
| m34 | 27 | 92.9 | 944 | 886 | 67 | 0 | 0.86 | 3.69 | 0.65 | 186 | 2.90 | 17.1 | 20.6 | 467 |
| m44 | 26.8 | 76.2 | 950 | 893 | 66 | 0 | 0.79 | 3.80 | 0.64 | 178 | 2.88 | 17.3 | 18.8 | 472 |
| m37 | 26.6 | 118 | 944 | 899 | 67 | 0 | 0.76 | 4.02 | 0.52 | 178 | 2.60 | 23.9 | 11.3 | 471 |
| m41 | 26.3 | 90.6 | 959 | 899 | 66 | 1 | 0.55 | 4.56 | 0.51 | 175 | 2.33 | 31.7 | 11.3 | 574 |
| m17 | 25.8 | 91.3 | 935 | 885 | 67 | 1 | 0.71 | 4.18 | 0.53 | 193 | 2.58 | 24.1 | 9.30 | 501 |
| m47 | 25.7 | 159 | 932 | 885 | 66 | 2 | 0.33 | 4.47 | 0.56 | 177 | 2.39 | 24.6 | 13.3 | 500 |
| m3 | 24.9 | 40.5 | 953 | 895 | 67 | 0 | 0.69 | 4.03 | 0.58 | 181 | 2.64 | 19.1 | 17 | 451 |
| m49 | 24.8 | 39.5 | 942 | 883 | 66 | 0 | 0.53 | 4.10 | 0.63 | 201 | 2.65 | 18 | 19.9 | 478 |
| m57 | 24.8 | 36 | 956 | 898 | 66 | 0 | 0.66 | 3.93 | 0.64 | 207 | 2.93 | 15.7 | 19.6 | 439 |
| m16 | 24.6 | 87.5 | 935 | 885 | 67 | 0 | 0.56 | 4.27 | 0.56 | 207 | 2.43 | 19.8 | 13.6 | 469 |
| m22 | 24.5 | 78.9 | 934 | 888 | 67 | 0 | 0.88 | 3.74 | 0.60 | 205 | 2.83 | 12.9 | 26.4 | 482 |
| m14 | 23.7 | 86.1 | 908 | 859 | 67 | 0 | 0.77 | 3.99 | 0.58 | 171 | 2.58 | 18.3 | 17.5 | 504 |
| m10 | 23.7 | 75.2 | 969 | 897 | 67 | 2 | 0.53 | 4.20 | 0.61 | 194 | 2.56 | 29.6 | 10.4 | 524 |
| m6 | 23.3 | 129 | 914 | 872 | 67 | 1 | 0.24 | 4.80 | 0.48 | 170 | 2.14 | 22 | 8.88 | 526 |
| m33 | 23.2 | 95.4 | 928 | 886 | 67 | 0 | 0.23 | 4.45 | 0.63 | 191 | 2.40 | 23.6 | 14.6 | 452 |
| m30 | 23 | 45.3 | 907 | 860 | 67 | 0 | 0.66 | 3.95 | 0.60 | 195 | 2.57 | 20.6 | 23 | 454 |
| m18 | 22.9 | 181 | 942 | 899 | 67 | 0 | 0.66 | 4.18 | 0.52 | 185 | 2.51 | 21.8 | 10.5 | 427 |
| m4 | 22.7 | 95.9 | 942 | 894 | 67 | 0 | 0.21 | 4.76 | 0.50 | 165 | 2.15 | 27.7 | 9.70 | 463 |
| m1 | 22.5 | 66.4 | 968 | 900 | 67 | 0 | 0.90 | 3.86 | 0.58 | 184 | 2.78 | 15.2 | 17.8 | 421 |
| m21 | 22 | 54.1 | 940 | 896 | 67 | 0 | 0.50 | 4.09 | 0.65 | 182 | 2.65 | 14.7 | 23.3 | 467 |
| m20 | 21.5 | 41.1 | 941 | 878 | 67 | 0 | 0.59 | 4.02 | 0.62 | 193 | 2.80 | 15.4 | 21.3 | 463 |
| m13 | 21 | 72.1 | 966 | 899 | 67 | 0 | 0.50 | 4.22 | 0.56 | 183 | 2.55 | 17.7 | 20.8 | 454 |
| m59 | 20.8 | 121 | 937 | 899 | 66 | 0 | 0.47 | 4.38 | 0.56 | 196 | 2.43 | 21.9 | 8.68 | 514 |
| m58 | 20.2 | 58.4 | 943 | 899 | 66 | 0 | 0.74 | 4.10 | 0.52 | 190 | 2.59 | 13.6 | 18.1 | 476 |
| m0 | 20.2 | 46.4 | 933 | 881 | 67 | 0 | 0.26 | 4.50 | 0.56 | 190 | 2.45 | 16.7 | 28.8 | 450 |
| m19 | 20.2 | 152 | 946 | 899 | 67 | 0 | 0.26 | 4.63 | 0.52 | 168 | 2.23 | 26.8 | 11.7 | 495 |
| m50 | 20 | 50.5 | 951 | 895 | 66 | 0 | 0.47 | 4.34 | 0.55 | 187 | 2.43 | 14.6 | 22.9 | 509 |
| m7 | 19.9 | 51.1 | 938 | 892 | 67 | 0 | 0.43 | 4.41 | 0.52 | 174 | 2.32 | 16.6 | 18.1 | 411 |
| m28 | 19.6 | 126 | 944 | 894 | 67 | 0 | 0.30 | 4.62 | 0.53 | 172 | 2.19 | 22.1 | 10.1 | 459 |
| m26 | 19.5 | 38 | 923 | 877 | 67 | 0 | 0.51 | 4.33 | 0.50 | 166 | 2.32 | 13.2 | 25.2 | 405 |
| m55 | 19.5 | 35.6 | 943 | 898 | 66 | 0 | 0.16 | 4.78 | 0.49 | 174 | 2.18 | 14.5 | 20.5 | 469 |
| m11 | 18.7 | 76.4 | 946 | 898 | 67 | 0 | 0.24 | 4.70 | 0.50 | 185 | 2.15 | 18.8 | 15.7 | 530 |
| m25 | 18.7 | 122 | 933 | 892 | 67 | 2 | 0.24 | 4.74 | 0.48 | 169 | 2.11 | 23.8 | 11.2 | 475 |
| m51 | 17.6 | 43.4 | 965 | 900 | 66 | 0 | 0.26 | 4.65 | 0.50 | 171 | 2.26 | 17.9 | 22.3 | 512 |
| m52 | 17.4 | 48.6 | 864 | 817 | 66 | 0 | 0.12 | 4.90 | 0.46 | 163 | 2.07 | 16.5 | 21.6 | 505 |
| m23 | 16.7 | 29.5 | 928 | 878 | 67 | 0 | 0.31 | 4.66 | 0.45 | 172 | 2.27 | 14.6 | 26.6 | 482 |
