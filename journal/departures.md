# Moves, departures and hosts without the array

A review of 2db79e1 on real processes found six faults around disks that change hands. Two lost data.

## A disk that kept moving was never logged

Each new owner counted the log's age from its own takeover. A disk that moved every 3 s lost 37 s of writes in a power cut, on an idle
array, while `status` said 4.

The table is from the rig of `crates/log/tests/corners`, in virtual time. In the first two loads a guest moves for a minute, and writes one
block each time. In the third, a log of 8,000 blocks is 30 s old, and its guest moves every 100 ms for 10 s. The first three rows were measured with
temporary switches in 1868322, and were never commits of their own.

| | Every 3 s: array requests, blocks unlogged at the end | Every 300 ms: the same | Faster than a batch: unlogged, writes answered of 99 |
|---|--:|--:|--:|
| The age starts again, as before | 80, 20 | 987, 136 | 8,000, 99 |
| An inherited log is due at once | 148, 1 | 4,414, 1 | 8,000, 99 |
| The log keeps its age | 124, 0 | 2,118, 13 | 8,000, 99 |
| And is logged before serving, from its third overdue move (67c55cd) | 124, 0 | 2,118, 13 | 7, 79 |

Being due at once is simpler, but costs up to twice as much, and `status` would still not know the age. So the age travels with the watermark, in every
message to a peer and in every sealed page.

Neither helps a disk that moves before its batch has ended, since the next owner erases the torn batch. Some move has to wait. Making every
overdue log wait would stall each migration while the array is overloaded, when all logs are minutes old. So only the third move waits, and the guests of the last
row went unanswered 20 times. At first that batch was paced like a durable flush, and `a_guest_that_is_restarted_elsewhere_whenever_it_stalls_gets_to_write`
failed, with 10 of 20 writes answered where it wants 15. It now has a newcomer's share.

The age errs high if a batch landed and its owner never heard. The age of what is logged and not applied still starts again at a move. That risks no data,
but the chain of a disk that keeps moving grows until its ring runs short, and each takeover reads it.

## What a power cut would lose was shown as zero

Only an owner that served a disk reported its log. Now a takeover reports what it has gathered, and every host reports the logs that it holds.
The commands add them up by disk, and say `unknown` if the hosts that answer don't have the whole log. A metric can't be added up that way. It counts a held log once its owner
has been silent for a second, so the sum over hosts may count one log twice, and showed 256 KiB for 128.

## Leaving

The unit killed a daemon after ten minutes, even if it held the only copy of a log and waited for a fence. The unit has no limit now. The daemon still can't pass
that log on before the fence, so such a host waits, and so does a shutdown of its machine, as far as systemd lets it.

A daemon also hung up on its VMs first, and then found out whether it could leave. One stuck takeover of a disk with no writes kept it for ever.

- A takeover that has been stuck for 2 s, and has gathered nothing, is abandoned. To the rules that is a crash of a host that holds nothing. The disk stays
  `recovering` until a client or a drain comes.
- The log closes the clients, so the simulator runs this too. It does so once no record of another host relies on this one, and each disk in use has had a read of its record and a pass
  on its volume since the signal, or is not dirty.

That is evidence and no proof: the array can fail a moment later. A proof would be a whole drain with the guests stopped, which is the wait that this avoids.
It has a price. A disk in use whose volume refuses writes now keeps its host, where a handover might have worked. `evacuate --disconnect` closes the clients at once, as before.

## A host without the array

Such a host took a disk over, couldn't finish, and couldn't be fenced, since it was asked only through the mount that it had lost. One read blocked a
clean disk on every host.

- The daemon's probe of the marker now tells the log. A host that lacks the array begins no takeover, and asks others to take a disk that it has begun on or whose orphaned log it holds.
- That probe comes every 3 s, and a hang takes 4 s more to show, so a takeover can slip through. A probe before each takeover would have closed most of the gap, at one more wait for the
  array in every boot. It wasn't built. Instead a former owner whose fence is slow is asked over the network whether it is quiet, as the writer always was (R12).
  `QuietWhileWriting` and `QuietBeforeResigning` are planted against that, and 12 of 22 and 12 of 47 seeds of their scenes find them.

Former owners are asked only after half a second of fencing. Asking all at once would spare healthy hosts some fences, but would change every takeover for the sake of a rare one.

A host with a write hanging in its mount is not quiet, and its disk still waits for that write. An owner that serves a disk keeps it when it loses the array, until a client
comes to another host or it is told to leave.
