# volume-is-unlocked-while-daemon-is-down

**Found** by a model that tested plain disks. While a VM's daemon was stopped, a second QEMU was started on its volume, and overwrote drained data.

**Cause.** Only the daemon had the locked file open.

| Option | Why not |
|---|---|
| The disk's peers hold the lock too | An idle VM's disk is closed, and has none |
| Any host locks the volumes of attached disks | A crashed host's attachments would lock them for ever |
| systemd's store of descriptors | It is emptied at a stop, and not every daemon runs under systemd |
| A process that is started at an orderly stop | It misses a crash, and its start may stick on a hung mount |
| **A process that gets each locked file as the daemon opens it** | Chosen |

**Fix.** That process, `blockpool-locks`, goes by the clients' notes once the daemon stops or dies. It keeps a lock while a writer's process lives, and ends when the next daemon has the locks.

**What is left.** Nothing shows when a client over TCP or in another container ends, so its lock still ends with the daemon. A holder that is killed is replaced at the next lock, but gets only the later ones.

**Cost.** One idle process on a host that has served a plain disk. While the daemon is down and such a VM runs, the array can be unmounted only with `--lazy`. A token that is revoked meanwhile keeps its lock until its QEMU ends or the daemon is back.

**Test.** In `regressions/in_use`: the script of this name, and `volume-is-unlocked-after-daemon-is-killed`.
