# Resetting disks, and rolling an image out

A reset at logoff meant deleting the disk and defining the VM anew. The core could already reset a disk (D12), but had only done so in the simulator.

## What real processes showed at once

- **The reset wrote what it discarded.** With 4 MiB unlogged, the array took 7.4 MB. A reset begins with a takeover, and a new owner logs what it inherits at once. That figure includes a detach, which is a takeover too.
  Now the epoch of a reset logs nothing while its command runs, and the hook resets in the place of detaching. A reset writes 12 KiB.
  Queueing the change inside the takeover would do the same, but a cancelled command would then be carried out.
- **A late reset took the disk from the next VM.** The command removed whatever attachments it found. It now names the `attachments_since` that it has seen, as an attach does.
  My first retry loop then undid that: after a refusal it looked again, found the disk detached, and reset it. So the command also remembers the last writer that it first saw.

## The record

`DiskRecord` copies the size and the origin, and is all that keeps an image from being deleted. It had never changed.

| Option | Verdict |
|---|---|
| Reset, then update the record | Killed in between, the new image can be deleted under the disk |
| Claim the name meanwhile | The disk would vanish from listings, and stay so after an interruption |
| `image delete` reads every folder | One waiting disk would block every delete, and a paused reset could still land later |
| **Hold the new image, reset, then follow the folder** | Chosen. An interruption only holds an image for too long, and `image delete` looks at such disks again |

A hold can't simply be dropped when the folder doesn't use the image, since its command may only be paused. So it carries the `attachments_since` of its reset, and goes once the head shows that this can't come any more.

Manifests don't follow. They are never rewritten, so a weekly rollout to 4,000 disks would add 400,000 files a year to one folder, and each lookup walks a disk's whole chain.
`recover` reads each folder instead. If it can't, that disk holds every image until it has been looked at. A rollout that still waits for a shutdown is lost with etcd, and must be repeated.

That reading costs about 4 KiB more for each disk, except for one that has never been written.

A test from outside then found two places that trusted a record which was behind its folder. A repeated `--clones-of` wiped a disk that the killed first run had already moved on, so each disk is now judged by its folder.
And an etcd that had gone back let the new image be deleted, so `image delete` now looks at every layered disk after all, passing over those that wait.

## Running VMs in a rollout

Taking the disk would crash a user's session. Putting the reset off for any disk would, days later, discard work that nobody had agreed to lose. So it is put off only for disks with auto-reset, which lose that work anyway. Others are refused.

## The mark

It is a bit in the head, beside the switches, so it outlives etcd and needs no manifest.

| When to reset | Verdict |
|---|---|
| At every boot | Simplest, but adds 20 ops to each start of the morning's storm, and discards what a tool has prepared on the stopped disk |
| Only at shutdown | After a host's crash, the next user would get the last one's disk |
| **At shutdown, and at a boot that shows a missed one** | Chosen. The signs are the VM's own stale attachment, or a reset that the record still owes. A reopen leaves such a note |

libvirt before 10.5 gives no reason for a VM's end, so there it is every boot.

## Figures

A development build, four hosts, and the stand-in array at 5 ms and 5,000 ops a second. The 32 cores had a load of over 100, so times are upper bounds.

| Command | Time | Array |
|---|--:|--:|
| Reset of a closed disk, three runs | 0.13 to 0.16 s | 19 to 21 ops and 12 KiB, and 10 ops to close it |
| With 89 MiB unlogged and 167 MiB logged, three runs | 0.15 to 0.20 s | 4 to 7 MB, counted from just before the command, while the full buffers were being logged |
| Rollout to 4,001 clones, once | 42 s | 92,000 ops, for which the array alone needs 18 s |
| Marking 4,000, once | 9 s | |

A rollout does 64 disks at once, which leaves the array to running guests. Cloning those disks took 14 s, at 128 at once.
