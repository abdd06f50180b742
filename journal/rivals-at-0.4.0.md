# Vitastor and Ceph, beside 0.4.0

The goal is twice the best rival. **blockpool reaches it for reads and for small writes. It misses it for 64 KiB, and Ceph writes 1 MiB more than twice as fast.**

These figures are rough. There was time for only two runs of each, in turn, and part of a third of blockpool. A few tests ran beside them, on the same virtual machine of 32 cores.

| Each run | blockpool (422350e9) | Vitastor 3.2.3 | Ceph 16.2 |
|---|--:|--:|--:|
| One read of 4 KiB, median, µs | 25; 44 | 276; 243 | 659; 1,028 |
| 4 KiB reads, thousands a second | 490; 401 | 91; 82 | 85; 57 |
| 64 KiB reads, GB/s | 20.8; 15.8 | 2.9; 2.7 | 5.0; 2.4 |
| One write of 4 KiB, median, µs | 126; 155 | 692; 938 | 1,712; 1,204 |
| 4 KiB writes, thousands a second | 133; 91 | 27; 34 | 15; 11 |
| 64 KiB writes, GB/s | 1.31; **0.28**; 1.38 | 0.48; 0.81 | 0.91; 0.80 |
| 1 MiB writes, GB/s | **1.03; 0.40; 0.75** | 0.76; 0.62 | 3.02; 1.76 |

Each system had four daemons on loopback, and two copies in memory. fio used each one's own engine, on eight disks at depth 16, or on one at depth 1.
Reads went to 128 MiB of each disk for 2 s. Writes covered 8 to 128 MiB of each disk once, and were read back and checked.

- blockpool ran over NBD, with TLS between hosts, `--bare-metal`, and a stand-in array without limits. Its reads come from the guest's own host, while the rivals' cross loopback.
- Vitastor had files on tmpfs and immediate commits. Ceph had memstore, and no client cache. Neither had encryption, and neither was tuned.
- blockpool's large writes vary fivefold, and are slower than in [`one-host`](../docs/benchmarks.md#one-host), which writes to clones. These were created disks. We have not traced that.
