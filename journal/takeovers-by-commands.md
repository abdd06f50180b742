# Three gaps in takeovers that real processes showed

The simulator had shown none of these. Each is a matter of right or stuck, so there are no figures. Only the chosen option was built.

## A command took the disk from its new owner (55b3c864)

A drain first checks that no other host serves the disk, and then takes it over. An attach could land between the two. The drain then took the disk from the VM's host,
which hung up on its client (`drain-hangs-up-on-new-writer`). This cause was found by reading the code, and not in a trace.

| Option | |
|---|---|
| Check again just before the takeover | The gap only gets shorter |
| Fail if the epoch has changed at all | An owner that changes its peer, or a disk that is being tidied, would fail the command |
| **The takeover names the one owner that the command has found silent** | Chosen. The rename compares the head anyway, so the check is atomic. For any other owner the command is sent there |

## A log's page never arrived in time on a slow link (bb8bf560)

A taker gives a holder three times 250 ms for each answer. A page has up to 1 MiB, and each repeated question sends it again, so on a slow link no takeover ever ended.

| Option | |
|---|---|
| Always wait longer | Every failover from a hung owner would take as much longer |
| Smaller pages | It only moves the limit |
| Count bytes that arrive as a sign of life | This is the missing fact, but links hand the core only whole messages |
| **Double the wait after each takeover in which a member gave no log, up to 2 s** | Chosen. The first try is as quick as before. A link below about 0.5 MB/s may still never get a page through |

## Holders outlived a deleted disk (8e60503f)

A holder drops its log only on seeing a later head (S8). A delete that was killed after it had removed the folder, followed by a loss of etcd, left no such head anywhere.
Those hosts then refused to stop.

| Option | |
|---|---|
| A missing folder counts as a deletion | A wrong mount would make hosts drop acknowledged writes |
| Have the holders delete the folder first | A recovery could then find a manifest without a folder, which looks like a lost disk (d8ce060c) |
| **Make the holders look while the last head is still there** | Chosen. A holder that is cut off just then still misses it, which is among the known issues |

That was not enough. A delete that is killed right after the last head has told nobody, and its next run no longer knows the holders. `interrupted_commands` met that once, on a busy machine. Such a run now makes every host look.
