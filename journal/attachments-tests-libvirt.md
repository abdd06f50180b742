# The outside check, ported to attachments

Every episode keeps its faults, limits and promises. The common change is in `check/guest.py`. A guest attaches with `--force` when it starts, crashes or loses patience, and detaches when it stops.
It migrates with `--incoming` and a handover, and sends its writes to the destination before that. If the incoming attach fails, it moves by force, so that guests still move while etcd is down.
It reconnects with its token, unless it has several connections: it then attaches again, since it repeats writes. EPERM counts as an error except on a connection that it has left.
The checker is stricter: a write that was given up may not land after the next `attach` has returned, where it could before until the next write.

| Episode or test | Promise | | What changed |
|---|---|---|---|
| `two_programs` | P17 | ported | The two take the disk from each other with `--force`, and repeat what got EPERM. Several connections under one token are in every episode |
| `holders_lost` | P31 | ported | The guest with the deep queue reconnects with its old token, since a disk that waits can't be attached |
| `etcd_lost` | P44 | stricter | It no longer waits until each connection has written |
| `strangers` | P59, P51 | ported | Requests beyond the end use a token, or they would fail as read-only. Writes to a plain name and made-up tokens are new. A disk is detached before it is deleted |
| `trims_…`, `reserve_on_a_full_array`, `forgeries` | P17, P28, P60 | ported | Each flood or write attaches first |
| `failed_migrations`, `vms_run_twice` | P16 | new | A second copy reads, writes and reconnects amid faults. None of its writes may be acknowledged or seen |
| `check/planted-bugs` | | ported | `GhostsMayWrite` is gone from the product. Bugs of A4 to A6 take its place |

## A scene that demanded too much

In a later run `finish_reply_lost` failed: the destination's copy had read blocks that the running source had since overwritten, and said so. The source's guest found nothing wrong.
Nothing promises that such a copy reads what its memory expects, and the scene already discarded its complaints at the end. It now ignores that one complaint while it waits too. All that it demands of the source is unchanged.
The first version of this change also hid the copy's failed reads, writes and flushes, which a review caught.
