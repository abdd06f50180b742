# Attachments: what changed in the scripts of the known issues

**The mechanical change.** `lab.sh` is the VM manager. `connect`, `vm` and `guest` run `disk attach --force`, `io` runs its tool under `disk run`, and a migration's destination is
`connect … --incoming`, followed by `hand_over` if the migration ends. A client that only reads, or that has a token already, uses `connect_to`, which runs no command. A client with several connections gets `--multi-conn`.

Killing a guest runs no command. A detach there would be truer to libvirt, but most scripts kill a guest while etcd or a peer is gone, and then depend on what the hosts do within the next moments.
A detach would wait, or would settle the very writes that the script wants left behind. A late detach is allowed (A6), so a script runs one only where it needs it.

No script was deleted, and no limit was changed.

## Closed

| Scripts | The manager's part |
|---|---|
| `unix-relayed-destination-writes-late`, `reconnecting-relay-overwrites`, `tcp-source-on-one-host`, `silent-source-is-overwritten` | The destination is incoming. The source is resumed with no command |
| `shared-relay-overwrites` | Each VM is attached |
| `relayed-vm-outlives-reopen` | The VM reconnects by `vm@guest`, the constant name that libvirt uses |
| `unknown-program-is-closed`, `many-connections-wait-minutes`, `first-write-after-a-close-waits`, `unknown-vm-waits-for-etcd` | One `--multi-conn` attachment. The last also has a destination that writes and is rolled back |
| `tcp-reader-closes-destination` | Incoming, and a handover |
| `cut-off-host-refuses-new-vm`, `paused-host-keeps-old-record` | The start is refused until the host, or etcd, is back, and the manager repeats its attach. The VM starts only then, so it no longer meets a host with an old record |
| `moved-write-before-a-close-is-lost`, `first-write-of-a-reader-waits` | An attach |

The first five could pass because the late write never reaches its host. To rule that out, the first four were run with a handover after the source's write, and the fifth with one `--multi-conn` token for both VMs.
Each then reported the overwritten bytes.

`both-copies-run-after-migration` and `restart-lets-running-disk-go` are new. The pages of this journal on the closed bugs still describe the guessing that has gone.

## Triggers and assertions that changed

| Script | Promise | Now |
|---|---|---|
| `reconnecting-relay-overwrites`, `silent-source-is-overwritten` | P16 | Ported. They waited until the destination's write had caused a swap in etcd. It causes none now, so only the 2 s that followed are left |
| `handshake-amid-takeover` | P16 | Ported. A write can't begin a takeover any more. The earlier destination's host crashes while its write waits, and it is detached. Stricter: the source must go on |
| `drain-passes-departed-client` | P36 | Ported, with a detach before the drain. **Without one the drain succeeds and leaves the disk dirty,** since a drain no longer waits for clients that have gone. That had been fixed, and is open again as `drain-passes-attached-client` |
| `drain-awaits-departed-clients` | P36 | Ported. The drain follows a detach, and need not say that it waits. The disk must still be clean, and never change afterwards. A detach may drop unanswered writes, so two more disks, which are detached late, must have the writes before their goodbyes |
| `tcp-client-outlives-its-disk`, `unseen-client-outlives-its-disk` | R28, R33 | Ported. Three of the four checks were that `disk adopt` asks for `--reuse-name`. All six are now that the old VM's write fails |
| `plain-name-outlives-reopen`, `running-vm-gets-adopted-file` | R28, R33 | Ported, with `vm@guest`. They wait for the answer to the guest's write, and not for a line in the log. In the second the operator detaches first, and QEMU gives up after 20 s |
| `restarted-vm-gets-old-record` | P37 | Ported. The attach comes before etcd stops. The two VMs use its token and its name, where they used the pinned and the plain one |
| `older-command-loses-writes` | P53, R28 | Ported. The old record is made by adding the old field, and a token takes the place of the pinned name. It also passes with the real program of 0.2.0 |
| `first-write-of-a-reader-waits` | P44 | Ported. It no longer asks `status` who has yet to write. Stricter: an error doesn't pass |
| `blocking-client-waits-for-ever`, `moved-blocking-client-waits` | P37 | Stricter: the client may not be closed once |
| `newcomer-stops-displaced-vm`, `newcomer-stops-second-connection`, `relay-overwrites-earlier-connection`, `flush-misses-the-switch`, `live-tcp-destination-goes-on` | P44, P16, P34, P18 | Ported. The second client is a migration's destination |
| `unanswered-write-returns-after-a-move`, `rewritten-content-loses-its-copy`, `dirty-owner-reads-beside-second-etcd` | P16, P45, R35 | Ported. An attach moves the disk, where a read or a write did |
| `stale-report-covers-new-damage`, `undrained-report-covers-new-damage` | R28 | Ported. An attach makes the host find the damage, where a write did |
| `handover-waits-for-notices`, `small-host-waits-for-fence` | A move within 1 s, P38 | Ported. The limit covers the attach and the first write together |

## The two scripts that were thought to be at risk

Both were measured with the debug profile, on 32 cores with a load of 5 to 175.

**`half-certificates-outgrow-memory`** is steady. The flood added 17 to 19 MiB of the 23 that are allowed, in 13 runs. Starving it makes it pass more easily: five runs that shared one core added 9 MiB each.

**`handover-waits-for-notices`** allows one of five moves to take a second, on an array of 50 ms. A move is 15 round trips in a row, or 0.77 s, and the command adds 0.05 s. `strace` showed three things that add more.

| Cause | Adds | When |
|---|---|---|
| The new host's kernel has yet to look up the folders and the disk's files | 0.2 s | Always in the first move, which therefore mostly uses up the allowance |
| The move meets the disk's first batch, and the new owner writes to the redo log before it serves | 0.35 to 0.65 s | In the fifth move, if the first four have been delayed by about 1 s in all. Before attachments too: a pause of 0.29 s before each move gave 1.13 to 1.22 s in four runs of four |
| The folder of notices needs a second reply to be listed | 0.1 s | From about 20 notices on |

The first port made each move a migration, with an incoming attachment and a handover. That attach takes 0.3 s and leaves a third notice, so the fifth move met both later causes, and took 1.3 to 1.5 s in about half of the runs.
The script now moves the disk by `attach`, which has the two swaps and the pace that it always had. Moves two to five then took 0.82 to 0.89 s in 16 runs, eight at a time.
A longer `redo.interval` would also have kept the batch away, but would have changed the workload.

What is left is 0.15 s of slack in each of four moves. A stall of the whole machine still fails it: two labs once lost the same 2.7 s.
