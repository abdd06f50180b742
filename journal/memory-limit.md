# Holding the process to `--memory`

The store counts blocks, and the pool and the log tell it what their tables take. One full storm on 8 GB hosts still ended
90 MiB over, against an allowance of 48.

On three hosts of 4 GiB with a backlog of writes, RSS stopped 73 to 89 MiB *under* the limit when the cache was first full,
and then crept up by 35 MiB in a minute and a half, with the store's own count unchanged (1819681). So the heap grows by about
a hundredth of its size as tables and buffers come and go and leave gaps that no block fits. The rest of the margin was the
clients' buffers, a 32nd of the memory, which are counted whether or not they are used. A host whose writers are being
slowed uses them. Together that would account for the 90 MiB, but I did not reproduce that run.

- *A fixed reserve* of a 64th would have covered it. It is paid by every host always, and covers only the causes that I know.
- *An arena for blocks alone* ends the gaps, but can't give its memory to the log's tables when they grow.
- **Ask the kernel** (75d3eb2). Ten times a second the driver reads its RSS. Above `--memory` plus 32 MiB, less a 128th, the
  cache gives up twice the excess, so that later growth finds freed blocks' places. The heap never shrinks, so the cache
  never gets that back, and it is capped at a sixteenth.

Two full storms since ended 5 MiB under the limit and 3 over. But one of three `one-pool` runs on 512 MiB hosts was 53 MiB over
(07abbf4), where the worst before the bulk thread had been 45. I have not found out why.

The rule stops a creep. It can't stop a jump of more than 16 MiB within a tenth of a second on a small host. No test drives a real
process into it: the rule has a unit test, and every scenario reports RSS.

## The buffers of reads from files

Torture's crowd on files (seed 9, hosts of 16 MiB, a limit of 64) now and then broke the bound. A trace of every read showed when: after
`recover`, the first host to start takes over all 26 disks, and follows their redo logs' chains at once, in reads of 4 to 380 KiB.
Its buffers came to 19 MiB. At most 8 MiB were being read into at any time, and the rest waited for the driver. Other hosts had 4 MiB or less.

| Option | Why, or why not |
|---|---|
| Large reads take more of a volume's threads | A read has given its thread back while its bytes wait for the driver. Not built |
| One arena for all buffers | It shrinks the waste, and bounds nothing. Not built |
| A share for each volume only | 26 shares of a useful size are too much. Not measured |
| A share for the host only | Hung volumes would keep it. Not built |
| **Both, and a read leaves the host's share after 250 ms** (`read_buffers.rs`) | An eighth and a 32nd of `host.memory`: 1 GiB and 256 MiB on a host of 8 GiB, so it should never wait. Its speed was not measured |

| Peak RSS of any host, MiB | Before | After |
|---|---|---|
| On a machine with a load of about 150, with the trace | 75 and 66 | Not run |
| With a load of about 30, side by side, sampled every 4 s | 61 (one run) | 55 (two runs) |
| Two more runs, with a load that fell from about 150 to 25 | | 54 |

In the runs side by side, the slowest 1% of reads took 36 ms before, and 43 and 48 ms after. The bound is not strict: if every read takes
over 250 ms, only the volumes' shares hold. And on a small host, each four volumes that hang at once with full shares can hold up the
other volumes' reads for 250 ms, once.
