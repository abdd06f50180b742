# Records count against the pace

After the fixes of 0.3.0, the simulator's tenfold overload gave reads a p99 of 18.07 to 18.64 ms, where its test allows 18.

We suspected the fixes' new ops, and left them out in turn. That was a wrong guess: the figure had always been near the limit, and the new ops only reshuffled its chance.
Leaving out a listing in the first second moved it by 1 ms, down without jitter and up with it, although only seconds 20 to 40 are measured.

| p99 of reads in ms, for `burst --memory-mib 64 --seconds 40 --jitter` | Seed 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| With the fixes | 18.07 | 18.11 | 16.96 | 17.26 | 15.38 |
| No `.epoch` file | 18.31 | | | | |
| No listing of a folder that etcd doesn't know | 18.97 | | | | |
| No renames before deletes | 18.07 | | | | |
| None of the three | 18.66 | 16.97 | 17.78 | 18.02 | 16.45 |
| The `.epoch` file waits for its turn | 17.88 | | | | |
| Records wait too | 17.76 | | | | |
| Chosen: they go at once, and the next request waits in their place | 15.82 | 15.29 | 16.17 | 15.86 | 16.22 |

Pacing only the `.epoch` file would have passed by luck. Records must not wait, or [a lost batch is noticed too late](unawaited-batch-lost-silently.md).
But they came on top of the host's pace, which knew nothing of them. Now each file that logging creates or deletes delays the host's next paced request by one op.

That applies only while four or more writers fill a host's buffers. The first try began at two, and failed the test of a killed host with 8 MiB, whose hosts have at most three:
over five seeds its longest write went from between 0.67 and 0.89 s to between 0.71 and 1.20 s, and reads gained nothing clear. No other threshold was tried.

In the table's runs the array stays 98% busy. The oldest unlogged write at the end is 3.0 to 3.6 s old, against 2.7 to 3.2 s before.
It was not measured on real processes.
It makes [some of the model's storms a little slower](cost-of-the-fixes-in-0.3.0.md).
