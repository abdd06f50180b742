# The hook goes by facts, and not by guesses

**The problem.** Testers showed 38 bugs round [the hook](libvirt-hook.md). Most had one of two causes. It guessed from one note for each VM whether `prepare` was a boot, a migration or a restore.
And it inferred from leftover tokens whether a reset was due. Unless it says otherwise, an option below was dropped by reasoning, and not by a run. Runs used libvirt 11.3, and 9.0 for two scripts.

## What is `prepare` called for?

`migrate` and `restore` are filters, so they put an announcement and the new tokens into the XML. But XML gets copied: an offline migration even makes it the definition.

| Option | Verdict |
|---|---|
| A note that expires, as before | Two restores share it, and a start within 30 s of an offline migration takes it |
| No stamp means offline | `migrate --xml` has none either |
| Decide at `started`, by QEMU's `-incoming` | Too late: the reset and the attach come before QEMU. Kept as a last guard. It was meant for `snapshot-revert`, but a run showed that libvirt refuses that for network disks |
| Refuse a stamp with no announcement | That is also `virsh dumpxml` and then `virsh create` |
| **A serial number that the ledger honours once, and that is not in the stored definition** | Chosen |

A noted token is sent with one `seen` only. A boot that is overtaken draws another. A migration or a restore fails instead, since its tokens are in the XML.

## How long does a save stay valid?

| Option | Verdict |
|---|---|
| Stand-ins on the host's disk | Only that host could repeat the restore, and an attach that lands after its detach would still spoil the save |
| Until the token's first write | A rename on the guest's path |
| **`Reserve` in `prepare`, and `Resume` in `started`** | Chosen. It needs no new field: a current token that is not the last writer has not run |

So running tokens may stay under /run. Only a step that has failed goes to /var/lib, which keeps an `fsync` out of the handover.
A boot that fails puts the marks and the last writer back. Otherwise a missing bridge would have made the next boot discard what a tool had prepared.

## Which copy of the memory is it?

The stamp has a serial number, and a save leaves the token XOR that number as the last writer. A plain `disk detach` therefore no longer makes memory restorable, which it wrongly did for a snapshot after a crash.
`libvirt confirm-save` took over its one good use.

The first version drew a new number at every pause and resume. That would have spoilt `virsh dumpxml`, `suspend` and `save --xml`, so now only a pause that is not the user's, or a finished job, does.
libvirt calls no hook for a snapshot, so this stays a race against a save that is already waiting.

## Wrong guesses

- The watcher takes on any `DISK@NAME` of the live XML that the ledger lacks. In about one test run of five it took on a token that `release` had just removed, and marked the disk as used again. It now checks that it is still wanted after it has read the ledger.
- The plan was to let the daemon always report readiness after a while. But `init` and `join` take that for proof that the host serves.
