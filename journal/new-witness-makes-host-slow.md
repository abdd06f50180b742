# On a lossy network, healthy hosts were found slow one after another

**How it showed.** With a tenth of all messages lost, a pool was still passing healthy homes by, and pinging them, half a minute after its last read.

**Cause.** A host's stalls of the last five seconds were compared with those of a witness that had only just been chosen, and so had none. Each verdict brought in a new witness, and with it the next verdict.

**Fix.** Only the rounds in which some other host was questioned too are counted.

**Tests.** `stalls_make_no_host_slow_beside_another_that_was_not_yet_asked_then`, and `hints::every_read_of_a_hot_image_…`, which showed it.

**Cost.** A lossy host that was the only one questioned is found up to five seconds later.
