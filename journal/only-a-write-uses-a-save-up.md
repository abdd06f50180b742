# Only a write uses a save up

## The problem

Three losses of 0.3.0 had one cause: the hook gave a save up before any guest had done anything, and then tried to guess its way back.

- A boot reset a saved desktop before QEMU started. If QEMU then failed, the save was gone (`failed-qemu-resets-saved-desktop`). So it was after a plug that QEMU refused.
- A restore made its token the last writer at `started`. To undo that after a crash, it noted the folder's logged bytes in etcd and on the array. A hook that couldn't read the array had no note (`unnoted-restore-is-used-up`).

## The two rules

**A boot keeps what it resets.** If a save or an overlay needs the disk, the boot first takes the snapshot `kept:`, whose id is the last writer. The store deletes it before the first batch, and the hook once the guest runs.
A revert to it leaves the disk marked as used, and gives it that last writer back.

**A restore only reserves its token.** Each holder knows whether its epoch has had a write that it didn't inherit. A takeover that learns of one makes the token the last writer in its own rename (A2).

## Options

| Option | Result |
|---|---|
| Attach only at `start`, after libvirt's own checks (0.3.0) | It covers no failure of QEMU, and no plug. Deleted |
| Keep every reset for a grace time | It would hold a second day's writes of 4,000 desktops, pin old images, and leave users' data readable |
| A restored guest's first write waits for a rename | That write would need etcd |
| Count any move of the mark as a write (the first prototype) | Upkeep then uses a save up, and so do the saved VM's own last writes, which a quick restore inherits |
| Holders tell | Chosen. Only for a rescue file without a holder does the taker compare the folder's logged bytes, where inherited writes count too. That errs towards a refusal |

## What the first prototype got wrong

It passed the three scripts. These came from reading it against the other callers.

- It renamed once to use the save up, and then let the command start again. That would have failed the first migration of each restored VM as overtaken. Now the command is judged again within the same takeover.
- It applied rule two to the reserved token of a migration that copies storage, which could then not be repeated after a crash. The rule now needs the mark `saved`, and clearing that mark ends the reservation.
- It left `kept:` in place after a restore, so a VM with a local disk could have had its used save back.
- It undid nothing after a failed boot, so a tool that read an overlay's base got the image. The hook now brings the content back at once, by the same steps that a later restore would take.
- The revert also undid a rollout that the boot had followed. The image now waits for the next reset again.
- It put a restored desktop's reset off until the next boot, and used a save up after a crash of QEMU.

## Why a restore still flushes

0.3.0 flushed an open disk to count its logged bytes, and the two rules seemed to make that needless. Without it, a restore judged each disk by a head that didn't show the writes on a silent host.
It then detached all of that VM's disks, and only afterwards was refused (`refused-restore-takes-cut-off-vms-disks`). The flush has another host take over first, which leaves the token in place. It also leaves nothing to inherit.

## The state machine

`commands/starts/machine.rs` has `step(state, event)`, which gives the next action for one disk. Its state is only what the disk records, so nothing has to be remembered across a crash.
Boots, plugs, boots under an overlay, reverts, restores, failed boots and a guest's start all go through it. Migrations don't, since they never reset or revert. What libvirt's reason for a VM's end means is still decided in `departure.rs`.

`crashes.rs` lets the hook die after each action, and amid each reset and revert, for up to four starts in any order: 1,091 states. It finds each of seven planted bugs.
`attach.cc` has rule two. It is safe in 726,859 states with three hosts, and finds three planted bugs within 8,000. Its first version reported `vm-detached`, because it took the first of two racing restores for the rightful one. Neither is.

## A VM that restarts at poweroff

0.3.0's watcher asked etcd every 3 s whether such a VM's disk had got auto-reset, and a poweroff could come first. The hook's attach now sets a bit in the head, which refuses `auto-reset on`. The polling is gone.

## Proxmox

Its plug-in doesn't have this mistake. A start never resets a volume, and resuming a hibernated VM is a plain attach: Proxmox keeps the state in a volume of its own, and decides itself when that is used up.

## An overlay while etcd is down

A restored VM that gets an overlay by `virsh` writes nothing that the holders see. Its watcher ended the reservation in the head, and that needs etcd. A crash meanwhile gave the used save back (`used-save-comes-back-beneath-unnoted-overlay`, also in 0.3.0).

| Option | Result |
|---|---|
| Use every save up once its guest runs | A desktop that crashes before its first write would lose its save |
| A note on the array | It fails with the host's mount, and each restore would have to read it. 0.3.0's notes went for that reason |
| The watcher writes through NBD | A second connection with the token ends the VM's own (A3) |
| **The owner writes the first block again as it is** | Rule two then does the rest, unchanged. It works whenever the guest's own write would, and takes one round trip to the peers |

The owner numbers that write only if its epoch has had no other, so it can't undo one of the guest's.

At first the watcher didn't look at libvirt's files while it waited for etcd for another reason, as for a VM that restarts at a poweroff. A host that died 3 s after the overlay came then gave the save back.
Now a change of those files ends that wait, as an event does.

## A detach while no host runs

Commands had their own code for a head's successor, and it lacked this rule. A restored guest wrote, all hosts stopped and left a rescue file, and a detach then closed the disk with its save intact.
We found that by putting the two functions side by side. Both now call `Head::successor`, and ask the folder in the same way.

## Limits

- libvirt calls no hook when `virsh` adds a disk or an overlay, so the watcher needs up to a second to see it. A host that dies in that second leaves the save usable. `libvirt plug` has no such gap.
- If the flush before a restore takes over 10 s, the restore goes on with inherited writes. Should only a rescue file be left of that epoch, the save counts as used.
- If a restored VM has written nothing, and libvirt dies at the end of its next save, both files fit the disks. So the stamp names the last writer that the VM was restored on, and the new file can be confirmed. A save from before the VM's first stamp can't be confirmed.
