# The Proxmox plug-in

**The problem.** A disk has one writer, which a command names. Proxmox only *activates* and *deactivates* volumes, and those calls are not a VM's start and stop.
Backups, resizes and clones activate a running VM's volumes. Clones, restores, failed starts and a failed migration's target deactivate them. No call says which VM it is for.
All this is from the sources of qemu-server 9.2.26 and pve-storage 9.1.26.

## When to attach

| Call | Facts | Step |
|---|---|---|
| Activate, with the hint `plugin-may-deactivate-volume` | `PVE_MIGRATED_FROM` is set, and this process has not allocated the volume | Attach as incoming, from that host |
| | Otherwise | Attach |
| Activate, with no hint | This node has a live token | Nothing |
| | It is attached, and its VM is not this node's | Refuse |
| | Otherwise | Attach |
| Deactivate | A VM of this node uses it, and runs | Nothing |
| | A VM of this node uses it | Detach |
| | None does | Hand over if the token is current, and detach it if it is incoming |

The first plan did nothing for an activation without the hint. But imports, restores, hot-plug and cloud-init write after one.

| Question | Rejected | Chosen |
|---|---|---|
| Which VM uses a volume? | The number in its name. Any VM may use any volume, and its migration would then never be handed over | The node's own configurations that name it |
| Does it run? | Whether the token has a client. It has none while its daemon restarts | QEMU's lock on its PID file |
| Which token is this node's? | The head. A deactivation would be lost while etcd is down | The ledger of libvirt's hook, with its retries (`manager/`) |
| When to hand over? | Only when the source deactivates. Before that, Proxmox waits up to 10 s for SPICE, and up to 10 minutes for a trim that itself waits for the handover | When the configuration arrives, which is before the target resumes. The source remains as the fallback |

The target's watcher names the *source's* token. With its own, it would give the disk to a leftover target with stale memory, if the VM later came by an offline migration.

## Smaller choices

- **Disks carry the storage's ID.** Proxmox can destroy all volumes that have a VM's number, which could have been another cluster's or libvirt's.
- **No storage lock.** Proxmox ends whatever holds it after 60 s, and a template's copy takes longer. Claims on names already let only one of two racing commands succeed.
- **A template's leftover copy is refused, and not replaced.** That way no repeated command deletes an image.
- **Cloud-init volumes allow several connections,** since Proxmox rewrites them under the running VM.
- **Growth** hangs up on QEMU and has it read one sector, so that it knows the new size when Proxmox sends `block_resize`. Pausing the VM would also make it reconnect, but a killed command would leave it paused.
- **The Perl starts the program for each call,** except to parse names, which Proxmox does for each line of a listing.

## What the tests found

Under Perl's taint checks, the source's name from the environment could not be passed to a program, so no migration would have started. A size of a pebibyte was written with an exponent, and got the wrong complaint.

The eleven tests then ran with Proxmox's own `PVE::Storage`, which loaded the plug-in from its packaged path without a warning. Three failed at first, since the harness's storage had no content type and so listed nothing. The plug-in needed no change.
