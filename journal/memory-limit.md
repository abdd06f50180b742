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
