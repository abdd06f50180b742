# The whole cold storm at 20b9247e, in full

What `blockpool-lab fleet table` printed for [that run](../the-whole-cold-storm.md). Only the names of the machines and of their two network relays are changed.
The destroyed machine is left out, with its 66 desktops. The array was checked after the records were saved.

### How long it took

The records end at 1261 s. Of 4000 desktops 3934 were ready, and 0 count with their waits so far. Of 324704492 reads 0 were wrong, and 0 requests or connections failed.

| Seconds | Took | Limit | Times the limit |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 252 | 8.02 | 31.5 |
| That of the median desktop | 23.7 | 8.02 | 2.95 |
| Until all desktops were ready | 1220 | 931 | 1.31 |
| Until all their writes were logged | 1223 | 931 | 1.31 |

**The limit** replays the last desktop's requests with no queue anywhere. Each takes 37 µs, as a bare answer of 32 KiB through a Unix socket did on the median machine. A write takes 1320 µs more, as the quickest tenth of the round trips between machines did. That desktop powers on at 900 s, and would then be ready in 30.6 s. In whole ops the array needs 21.5 s to give each block of the images that was read, and 259 s to take all writes.

### Phases

| Seconds from the start | Half | 90% | The last | The long tail |
|---|--:|--:|--:|--:|
| Machines: their storm begins | 0 | 0 | 0 | 0 |
| Machines: all their desktops have powered on | 890 | 898 | 900 | 1.89 |
| Machines: all their desktops are ready | 936 | 947 | 1220 | 273 |
| Machines: all their writes are logged | 938 | 950 | 1223 | 273 |
| The drain has ended | 1245 | 1245 | 1245 | 0 |
| Machines: their disks are checked | never | never | never |  |
| Desktops: ready | 491 | 881 | never |  |
| Desktops: ready, from their own power-on | 47.7 | 199 | 428 | 229 |
| Desktops: the storage wait in that | 23.7 | 175 | 398 | 223 |
| Desktops: their longest stall | 0.17 | 3 | 42.4 | 39.4 |

### Single requests

| Milliseconds | Count | Typical | The slowest 1% | 0.1% | The slowest |
|---|--:|--:|--:|--:|--:|
| Reads | 324704492 | 0.10 | 23.1 | 153 | 18656 |
| Writes | 20146014 | 2.26 | 23.2 | 82.3 | 42681 |
| Flushes | 1073982 | 0.14 | 3.44 | 12 | 197 |
| Attaches | 3934 | 73.9 | 1116 | 17046 | 24696 |
| How late the generators sent | 345924488 | 0.018 | 0.27 | 1.29 | 80.7 |

### What the desktops waited for

| A desktop's mean | All | The middle half | The slowest 1% |
|---|--:|--:|--:|
| **Its wait, s** | 55.5 | 26.1 | 304 |
| Attaching and opening | 0.18 | 0.12 | 5.97 |
| Reads that took under 0.25 ms | 4.19 | 4.44 | 2.66 |
| Up to 1 ms | 2.15 | 2.23 | 5.56 |
| Up to 4 ms | 3.98 | 2.06 | 22 |
| Up to 33 ms | 17 | 2.27 | 78.7 |
| Longer | 12.6 | 0.98 | 76.3 |
| Writes and flushes | 15.5 | 14 | 113 |
| **Its machine during its boot:** cores stolen | 0.17 | 0.15 | 2.43 |
| Cores idle | 3.43 | 3.38 | 1.62 |
| Received, MB/s | 100 | 108 | 78.8 |
| Round trip, median, ms | 2.94 | 2.41 | 29 |

Half of the slowest 1% had powered on after 759 s, and 90% after 851 s: 1 on m10, 15 on m17, 15 on m18, 1 on m26, 1 on m4, 1 on m43, 1 on m5, 1 on m50, 1 on m52, 1 on m53, 1 on m56, 1 on m9.

### The causes, as the hosts measured them

| A boot's mean | All 3934 | The slowest 10 |
|---|--:|--:|
| **Its wait within its host, s** | 49.8 | 260 |
| Attaching | 0.13 | 2.23 |
| Its own host | 4.21 | 14.2 |
| Reads from other hosts | 15.1 | 78.2 |
| Reads from the array | 15.5 | 113 |
| Its peers | 14.4 | 36.5 |
| Partial writes | 0.086 | 0.44 |
| Throttled writes | 0.001 | 0 |
| Flushing | 0.040 | 0.088 |
| A takeover | 0.31 | 15.5 |
| Requests with no answer | 0.000 | 0.008 |

### The machines' time, until 90% had their desktops ready (947 s)

| A machine's mean | All with hosts | The quickest tenth | The slowest tenth | The array's |
|---|--:|--:|--:|--:|
| Its desktops' median wait, s | 24.3 | 19.1 | 37.1 |  |
| **Cores** | 6 | 6 | 6 | 8 |
| Computing in programs | 0.67 | 0.61 | 0.86 | 0.47 |
| In the kernel for them, which includes sending | 1.21 | 1.14 | 1.40 | 1.77 |
| In interrupts, which includes receiving | 0.22 | 0.20 | 0.24 | 0.25 |
| Stolen by other virtual machines | 0.16 | 0.084 | 0.27 | 0.30 |
| Idle, with a request at the machine's own disk | 0.000 | 0.000 | 0.000 | 0.013 |
| Idle | 3.74 | 3.97 | 3.22 | 5.18 |
| **Cores used by array** | 0 | 0 | 0 | 0.84 |
| Of that, in the kernel | 0 | 0 | 0 | 0.54 |
| **Cores used by blockpool-lab** | 0.004 | 0.004 | 0.005 | 0.087 |
| Of that, in the kernel | 0.003 | 0.003 | 0.003 | 0.019 |
| **Cores used by daemons** | 1 | 0.93 | 1.22 | 0 |
| Of that, in the kernel | 0.49 | 0.46 | 0.55 | 0 |
| Of that, threads named `background` | 0.019 | 0.017 | 0.025 | 0 |
| Of that, threads named `blockpool` | 0.56 | 0.53 | 0.64 | 0 |
| Of that, threads named `bulk` | 0.23 | 0.20 | 0.29 | 0 |
| Of that, threads named `heap` | 0.035 | 0.035 | 0.037 | 0 |
| Of that, threads named `hits` | 0.14 | 0.12 | 0.19 | 0 |
| **Cores used by generators** | 0.24 | 0.22 | 0.30 | 0 |
| Of that, in the kernel | 0.17 | 0.16 | 0.21 | 0 |
| **Cores used by kernel** | 0.19 | 0.18 | 0.20 | 0.46 |
| Of that, in the kernel | 0.19 | 0.18 | 0.20 | 0.46 |
| **Cores used by the tunnel** | 0.41 | 0.38 | 0.49 | 0.61 |
| Of that, in the kernel | 0.31 | 0.29 | 0.37 | 0.48 |
| **Cores used by the relay under the tunnel** | 0.33 | 0.30 | 0.39 | 0.62 |
| Of that, in the kernel | 0.31 | 0.29 | 0.37 | 0.60 |
| Threads of daemons that wait for a core | 0.29 | 0.21 | 0.51 | 0 |
| Threads of generators that wait for a core | 0.069 | 0.052 | 0.11 | 0 |
| Thousands of switches between threads a second | 52 | 54.8 | 46.3 | 80.6 |
| **Sent, MB/s** | 89.2 | 86.1 | 93 | 41.7 |
| Received, MB/s | 83.8 | 83.9 | 81.5 | 332 |
| TCP segments sent again, a second | 0 | 0 | 0 | 0 |
| Round trip before the start, median, ms | 2.16 | 2.18 | 2.35 | 1.95 |
| Round trip, median, ms | 2.09 | 1.85 | 2.90 | 2.82 |
| Round trip, the slowest 1%, ms | 79.6 | 38.7 | 78.4 | 231 |

### The cluster, until all writes were logged (1223 s)

|  | In all |
|---|--:|
| Read by desktops, GB | 9486 |
| In whole blocks: already on their host | 8831 |
| Waited for from another host | 870 |
| Waited for from the array | 212 |
| Sent between hosts for the pool, GB | 4801 |
| The same, % of what was read | 50.6 |
| Written by desktops, GB | 339 |
| Sent between hosts for the logs, GB | 344 |
| Messages between hosts, millions | 222 |
| Messages dropped | 458458 |
| Links that broke or could not be made | 13910 |
| Homes passed by | 4855 |
| Directory entries moved, millions | 968 |
| Peers replaced | 559 |
| Takeovers, of which each attach and each close is one | 13604 |
| The daemons' CPU for a request, µs | 172 |
| The oldest unlogged write, s | 70.8 |
| Read from the array, GB | 38.7 |
| Written to the array, GB | 313 |
| The array was busy, % | 25.8 |

### As it went

| Seconds | Median wait of those powered on, s | Their worst, s | A write's mean, ms | Round trip, the slowest 1%, ms | Cores stolen, mean | For the pool, GB/s | Array busy, % | Its read ops a second | Its write ops | Unlogged at the end, GB | Oldest unlogged, s | Homes passed by | Peers replaced |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 105 | 203 | 278 | 3.63 | 25.3 | 0.18 | 4.69 | 25.6 | 3623 | 1408 | 0.97 | 7.20 | 0 | 0 |
| 105 to 210 | 97.3 | 168 | 4.62 | 65.6 | 0.17 | 5.87 | 37.6 | 2131 | 5240 | 3.76 | 17.8 | 18 | 6 |
| 210 to 315 | 23.1 | 92.4 | 4.30 | 77.3 | 0.14 | 5.93 | 43.3 | 1671 | 6847 | 9.70 | 67.1 | 56 | 6 |
| 315 to 420 | 18 | 65 | 2.61 | 22 | 0.087 | 3.68 | 39.4 | 927 | 6860 | 1.24 | 70.8 | 0 | 1 |
| 420 to 525 | 19.9 | 61.4 | 2.95 | 21.4 | 0.17 | 3.94 | 31.2 | 735 | 5403 | 1.11 | 6.59 | 0 | 5 |
| 525 to 631 | 18.9 | 56 | 2.73 | 16.1 | 0.12 | 3.61 | 29.5 | 725 | 5064 | 1.01 | 6.47 | 81 | 60 |
| 631 to 736 | 21.3 | 398 | 2.86 | 18.6 | 0.12 | 3.92 | 25.9 | 607 | 4491 | 1.20 | 6.32 | 0 | 0 |
| 736 to 841 | 26.9 | 375 | 3.93 | 721 | 0.28 | 5.02 | 30.4 | 829 | 5034 | 0.99 | 24.7 | 2855 | 174 |
| 841 to 946 | 24.7 | 338 | 4.32 | 417 | 0.20 | 4.37 | 32.2 | 997 | 4854 | 0.10 | 21 | 1080 | 147 |
| 946 to 1051 |  |  | 46.9 | 726 | 0.15 | 4.35 | 3.70 | 218 | 259 | 0.035 | 8.35 | 765 | 130 |
| 1051 to 1156 |  |  | 12.5 | 22.5 | 0.098 | 0.19 | 1.41 | 38.1 | 215 | 0.026 | 6.75 | 0 | 3 |
| 1156 to 1261 |  |  | 9.18 | 23.1 | 0.081 | 0.16 | 1.27 | 87.1 | 23.4 | 0 | 6.49 | 0 | 27 |

### Each machine, the slowest first

| Machine | Median wait, s | Worst wait, s | All ready, s | The last power-on, s | Desktops | Errors | Cores stolen | Cores idle | Daemons' cores | Hashing 1 MiB, µs | Round trip, ms | Sent, MB/s | Received, MB/s | Oldest unlogged, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| m34 | 55.5 | 252 | 953 | 892 | 67 | 0 | 0.49 | 3.06 | 1.19 | 187 | 2.98 | 86.2 | 78.2 | 64.1 |
| m11 | 43.2 | 249 | 941 | 866 | 67 | 0 | 0.21 | 2.91 | 1.40 | 184 | 3.81 | 88.1 | 73 | 51.4 |
| m3 | 37.5 | 250 | 938 | 889 | 67 | 0 | 0.42 | 2.90 | 1.31 | 190 | 3.49 | 104 | 67 | 44.6 |
| m7 | 29.8 | 249 | 943 | 894 | 67 | 0 | 0.33 | 3.35 | 1.13 | 171 | 2.48 | 86.1 | 77.7 | 40 |
| m21 | 28.8 | 252 | 936 | 890 | 67 | 0 | 0.048 | 3.65 | 1.11 | 164 | 2.30 | 97.7 | 93.9 | 67.1 |
| m48 | 28.2 | 247 | 946 | 898 | 66 | 0 | 0.11 | 3.46 | 1.17 | 200 | 2.35 | 96 | 99.4 | 43.1 |
| m27 | 27.9 | 246 | 945 | 897 | 67 | 0 | 0.41 | 3.56 | 0.97 | 189 | 2.26 | 92 | 68.7 | 39.2 |
| m53 | 27.7 | 278 | 890 | 848 | 66 | 0 | 0.100 | 3.86 | 0.97 | 169 | 1.92 | 87.3 | 90.2 | 49.9 |
| m1 | 27.7 | 239 | 936 | 894 | 67 | 0 | 0.17 | 3.62 | 1.04 | 214 | 2.26 | 93.8 | 84.2 | 37.9 |
| m35 | 27.5 | 232 | 944 | 893 | 67 | 0 | 0.20 | 3.64 | 1.04 | 165 | 2.20 | 85.2 | 93.3 | 56 |
| m20 | 26.7 | 245 | 932 | 888 | 67 | 0 | 0.33 | 3.31 | 1.12 | 216 | 2.72 | 87 | 74.7 | 59.5 |
| m28 | 26.6 | 251 | 939 | 886 | 67 | 0 | 0.073 | 3.60 | 1.11 | 171 | 2.10 | 93.8 | 95.9 | 33.2 |
| m19 | 26 | 248 | 952 | 898 | 67 | 0 | 0.37 | 3.55 | 1.01 | 172 | 2.22 | 92.1 | 84.4 | 54.3 |
| m33 | 26 | 213 | 927 | 878 | 67 | 0 | 0.18 | 3.82 | 0.95 | 167 | 1.95 | 86.9 | 86.2 | 45 |
| m9 | 25.7 | 265 | 937 | 892 | 67 | 0 | 0.14 | 3.52 | 1.15 | 202 | 2.25 | 90.3 | 86.4 | 45.8 |
| m41 | 25.3 | 233 | 933 | 888 | 66 | 0 | 0.051 | 3.74 | 1.06 | 199 | 2.04 | 84.2 | 105 | 37 |
| m39 | 25.3 | 249 | 913 | 863 | 67 | 0 | 0.15 | 3.87 | 0.96 | 182 | 1.87 | 85.4 | 85.8 | 54 |
| m17 | 24.3 | 385 | 1220 | 882 | 67 | 0 | 0.90 | 3.34 | 0.90 | 169 | 2.21 | 98.4 | 68.4 | 38.8 |
| m42 | 24.2 | 216 | 934 | 889 | 66 | 0 | 0.13 | 3.99 | 0.91 | 176 | 1.87 | 86.3 | 88.5 | 47.9 |
| m58 | 23.8 | 239 | 921 | 871 | 66 | 0 | 0.23 | 3.69 | 1.01 | 166 | 2.17 | 94.3 | 72.2 | 39.7 |
| m2 | 23.8 | 245 | 938 | 898 | 67 | 0 | 0.067 | 3.79 | 1.03 | 180 | 1.85 | 87.7 | 95.5 | 51.8 |
| m14 | 23.7 | 249 | 944 | 897 | 67 | 0 | 0.18 | 3.62 | 1.05 | 171 | 2.21 | 91 | 90.4 | 49.2 |
| m0 | 23.7 | 247 | 918 | 873 | 67 | 0 | 0.056 | 3.86 | 1 | 183 | 1.85 | 90.7 | 91.6 | 60.1 |
| m32 | 23.7 | 247 | 929 | 876 | 67 | 0 | 0.068 | 3.89 | 0.96 | 166 | 1.88 | 92.5 | 93.3 | 52.4 |
| m55 | 23.6 | 230 | 941 | 896 | 66 | 0 | 0.20 | 3.64 | 1.03 | 212 | 2.20 | 94.1 | 75.5 | 48.1 |
| m52 | 23.5 | 265 | 936 | 892 | 66 | 0 | 0.15 | 3.80 | 0.98 | 167 | 1.94 | 79.4 | 91.4 | 53.4 |
| m37 | 23.4 | 249 | 906 | 852 | 67 | 0 | 0.14 | 3.88 | 0.94 | 177 | 1.87 | 98 | 78.1 | 38.9 |
| m43 | 23.1 | 273 | 924 | 872 | 66 | 0 | 0.15 | 3.74 | 1 | 180 | 2.18 | 80.3 | 89.5 | 51.2 |
| m25 | 23 | 207 | 935 | 890 | 67 | 0 | 0.033 | 4.02 | 0.94 | 181 | 1.90 | 82 | 84.9 | 48.9 |
| m44 | 23 | 235 | 947 | 898 | 66 | 0 | 0.16 | 3.70 | 1 | 171 | 2.02 | 85.9 | 88.1 | 35.8 |
| m40 | 22.9 | 227 | 930 | 892 | 66 | 0 | 0.19 | 3.91 | 0.91 | 166 | 1.97 | 78.2 | 81.3 | 39.6 |
| m38 | 22.6 | 239 | 939 | 897 | 67 | 0 | 0.17 | 3.78 | 0.97 | 173 | 2.16 | 87.9 | 76.6 | 51.2 |
| m54 | 22.6 | 226 | 942 | 893 | 66 | 0 | 0.037 | 3.80 | 1.01 | 182 | 2.19 | 90.8 | 87 | 37.6 |
| m51 | 22.4 | 242 | 926 | 883 | 66 | 0 | 0.064 | 4.02 | 0.91 | 181 | 1.85 | 89.9 | 79.5 | 35.2 |
| m16 | 22.3 | 224 | 949 | 898 | 67 | 0 | 0.086 | 3.90 | 0.96 | 174 | 1.86 | 86.7 | 89.5 | 70.8 |
| m45 | 22.2 | 245 | 936 | 887 | 66 | 0 | 0.066 | 3.90 | 0.97 | 171 | 1.89 | 91.3 | 76.7 | 58.3 |
| m30 | 22.2 | 246 | 940 | 894 | 67 | 0 | 0.21 | 3.60 | 1.04 | 184 | 2.10 | 96.4 | 87.2 | 45.3 |
| m29 | 22.2 | 248 | 926 | 880 | 67 | 0 | 0.044 | 3.96 | 0.95 | 174 | 1.76 | 91.9 | 88 | 47.2 |
| m24 | 21.8 | 247 | 938 | 895 | 67 | 0 | 0.039 | 3.85 | 1 | 187 | 1.90 | 95.7 | 96.6 | 41 |
| m36 | 21.7 | 231 | 939 | 899 | 67 | 0 | 0.18 | 3.67 | 1.03 | 191 | 2.35 | 92.1 | 75.2 | 45.8 |
| m22 | 21.7 | 249 | 932 | 885 | 67 | 0 | 0.14 | 3.75 | 1.01 | 165 | 2.03 | 82.5 | 85.1 | 59.7 |
| m47 | 21.6 | 246 | 922 | 882 | 66 | 0 | 0.067 | 3.88 | 0.97 | 168 | 2.04 | 85.8 | 82.5 | 48.8 |
| m4 | 21.5 | 267 | 930 | 892 | 67 | 0 | 0.058 | 3.83 | 1.04 | 172 | 1.86 | 83.2 | 87.4 | 54.1 |
| m50 | 21.5 | 258 | 939 | 899 | 66 | 0 | 0.021 | 3.88 | 1.01 | 197 | 1.82 | 95.1 | 80.8 | 46.1 |
| m57 | 21.3 | 234 | 917 | 879 | 66 | 0 | 0.15 | 3.98 | 0.90 | 170 | 1.86 | 87.6 | 85.5 | 53.4 |
| m5 | 21.1 | 267 | 940 | 900 | 67 | 0 | 0.14 | 3.73 | 1 | 189 | 1.99 | 86.6 | 86.2 | 51.3 |
| m31 | 20.9 | 227 | 937 | 895 | 67 | 0 | 0.048 | 3.84 | 1.01 | 182 | 1.98 | 95.9 | 85.6 | 43.2 |
| m8 | 20.8 | 245 | 934 | 895 | 67 | 0 | 0.047 | 4.01 | 0.92 | 165 | 1.76 | 85.6 | 79.4 | 47.2 |
| m26 | 20.7 | 267 | 924 | 882 | 67 | 0 | 0.13 | 3.91 | 0.94 | 191 | 1.91 | 92.1 | 69.5 | 41.9 |
| m18 | 20.7 | 398 | 1158 | 874 | 67 | 0 | 0.91 | 3.38 | 0.87 | 166 | 2.20 | 87.1 | 49.4 | 40.8 |
| m13 | 20.5 | 247 | 929 | 888 | 67 | 0 | 0.051 | 3.98 | 0.94 | 178 | 1.76 | 94.2 | 84.7 | 52.4 |
| m23 | 20.2 | 237 | 932 | 888 | 67 | 0 | 0.071 | 3.82 | 0.99 | 197 | 1.87 | 89.9 | 88.7 | 59.2 |
| m56 | 19.7 | 252 | 927 | 881 | 66 | 0 | 0.023 | 4.21 | 0.85 | 174 | 1.69 | 85.4 | 85.4 | 49 |
| m46 | 19.6 | 249 | 927 | 884 | 66 | 0 | 0.030 | 4.07 | 0.92 | 179 | 1.78 | 81.3 | 80.6 | 37.1 |
| m15 | 19.4 | 250 | 930 | 886 | 67 | 0 | 0.028 | 4.01 | 0.94 | 166 | 1.87 | 82.8 | 84.8 | 55 |
| m10 | 19.2 | 262 | 934 | 894 | 67 | 0 | 0.31 | 3.72 | 0.96 | 178 | 1.99 | 85.6 | 97.7 | 47 |
| m49 | 19.2 | 243 | 939 | 899 | 66 | 0 | 0.080 | 3.86 | 0.97 | 173 | 1.93 | 86.5 | 85.1 | 49.2 |
| m6 | 19.1 | 238 | 923 | 877 | 67 | 0 | 0.022 | 4.15 | 0.88 | 169 | 1.79 | 89.9 | 84 | 50.7 |
| m12 | 17.8 | 228 | 936 | 890 | 67 | 0 | 0.034 | 4.01 | 0.93 | 178 | 1.76 | 90.7 | 71.4 | 47.2 |
