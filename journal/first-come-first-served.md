# First come, first served

## Problem

In `login`, 533 desktops on 16 hosts write more than the array takes. Each host shared its room equally, and the hosts shared the array equally. So all desktops ended late together.
In the model the slowest 1% waited 37.3 s with 0.4.0, and 38.9 s at 20b9247e. The oldest unlogged write was 25.5 and 27.5 s old. The target was 0.7 of that wait, with no older write.

**The limit.** All desktops need about the same writes, so no order has a shorter longest wait than that of their coming. The last desktop then waits for the whole backlog, which is about 19 s.
The first ones wait about 22 s for cold reads, with any order of writes.

## The rule

It is in `policy/starters.rs` and `policy/admission.rs`. No safety rule is involved.

- **A line on each host.** A guest is *starting* for five minutes after it has connected, or until it has written a quarter of the buffers. The first in the line is slowed only when the buffers are 85% full, and one that came 6 s later from 60% on.
  Where they are fuller, it *yields*: it gets an eighth of a share, until a write has waited for a second.
- **Other writers keep their equal share.** Connecting again puts a guest at the end of the line, and the log that it brings counts against its quarter.
- **Between hosts,** the share doubles for each 5 s by which a host's first guest came earlier, and for each 7 s by which its oldest batch is older. It stays between a third and three times.
  A new message of level 2 passes the usual figure round the ring. A host of 0.4.0 doesn't get it, and has an equal share.
- **A late cut is ended** once it has a fifth of a full one. Batches go by their oldest write, so a guest's first few writes took its whole later burst past the other disks' older writes.

## Options

Each line is one run of the model with seed 1, in seconds, unless it names another. Chance moves the p99 and the oldest write by about 2 s.
*Late* is the longest wait among the desktops that power on after 28 s, which hardly wait for reads. [The switches](trials/first-come-switches.patch) apply to 20b9247e.

| | p99 | Late | Median | Oldest write |
|---|--:|--:|--:|--:|
| 20b9247e | 38.9 | | 25.3 | 27.5 |
| Weights that halve for each 2 s of coming later, on 0.4.0 | 32.0 | | 20.6 | 24.2 |
| 1. For each second, and later guests are light only with a quarter of the log | 27.3 | 28 | 20.4 | **30.3** |
| 2. As 1, and hosts share by ages | 29.3 | 26 | 20.9 | 24.7 |
| As 2, more steeply, and the first guest is never paused | 30.5 | 25 | 21.0 | **31.7** |
| 3. As 2, and writers are slowed from 80% | 30.1 | 24 | 18.7 | **33.4** |
| Much as 3, with steeper weights, half the cuts and pauses of 2 s. A write took 4 s | 30.1 | 25 | 20.1 | 24.9 |
| Much as 3, with no floor | 25.7 | 23 | 16.4 | **32.7** |
| As 1, from 75%, with late cuts ended and a gentler floor. Hosts share equally | **33.0** | **34** | 18.3 | 21.0 |
| Levels up to 92% in place of weights, late cuts ended, a gentler floor, and hosts share by ages | 26.3 | 25 | 17.0 | 23.6 |
| 4. The same with the old floor. Only hosts that have a line take part | 26.7 | 22 | 16.5 | 22.3 |
| As 4, with a gentler floor, and all guests count as light as before | 29.0 | **30** | 19.6 | 25.9 |
| **As 4 up to 85%, as built,** with seed 2 | 24.7 | 21 | 16.1 | 21.9 |
| The same with seed 1, and [a floor that fades](a-floor-for-starved-hosts.md) | 27.0 | 22 | 17.1 | 22.4 |
| The same with seed 3, beside other changes to reads | 22.7 | | 14.8 | 23.2 |

The lines differ in more than one thing, since a run took three minutes. Roughly, the sharing between hosts and the narrower count of light writers each take 8 s or more from the late desktops' worst wait.
Ending late cuts takes about 9 s from the oldest write, for about 3,000 more ops.

| 0.4.0; 20b9247e; now | p99 wait, s | Median, s | Oldest write, s |
|---|--:|--:|--:|
| `rush` | 15.1; 15.4; 11.7 | 10.6; 10.7; 9.0 | 22.5; 23.5; 20.6 |
| `morning-few-ops` | 14.0; 14.7; 14.3 | 6.5; 6.8; 6.3 | 27.2; 29.7; 23.0 |
| `write-burst` | 6.31; 6.90; **7.42** | 4.35; 4.96; 4.27 | 6.1; 6.7; 6.7 |

With seed 2, `write-burst` has a p99 of 7.49 s without the line and 7.36 with it. Its guests all come within a second, so the order gains only in the median. Its longest stall grows from 0.25 s to between 0.6 and 1.1.
`workday`, `burst` and `stream` wait as they did.

## What failed, and wrong guesses

- **Weights didn't fill the buffers.** The first guest left most of its share unused while it read or thought. So the buffers stayed just above the point where slowing begins, and whenever a batch ended all guests wrote freely. A level for each guest has no such leak.
- **Hosts without a line at first counted with an age of nothing.** The others then took up to three shares in the cold phase, and the first desktops' reads took 3 s longer.
- **We took the oldest write for the buffers' size over the pace,** which is 11 s. It was 26 s, because of the open cuts.
- **A level of 92% left less room than one batch takes,** so in a test a write stalled for 2.5 s. 85% costs `login` nothing that shows.
- **A guest that only yields must not feel the buffers' end.** A light guest beside a full peer waited for a second, which an older test caught.
- **Ordering by each guest's wait so far** was not built. It differs from the order of coming only by the time that a guest has spent thinking, and the disks don't see the hits' waits.

## What is left

- **The slowest 1% are now the first desktops.** They wait 21 s on average for cold reads, and 1 s for writes. With no floor at all that falls by about 1 s.
- The late desktops wait up to 22 s, against the limit of 19.
- **No op of logging was saved.** Four fifths of the read-backs are D2's samples, one for each two writes. Longer writes need fewer, but keep D2 only if the mount doesn't split them.
- A guest whose user logs in more than five minutes after its boot is an ordinary writer.
- All of this is from the model.
