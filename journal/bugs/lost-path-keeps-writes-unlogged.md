# lost-path-keeps-writes-unlogged

**Found** by a model, as a tester. Only a disk's owner loses its mount, and its guest writes. A power cut 25 s later loses that write, although the peer had it and an idle array.
If the owner is paused as well, the write is saved. This breaks P35 and P84, unless one host's lost path counts as an array that doesn't keep up.

**Cause.** An owner with a writer leaves the logging to its peer only for a durable flush, and a peer makes a spare copy only while the owner is silent (`next_resignation`, `spares_due`).

**Open.** The script of this name shows it.
