# What the fixes of 0.3.0 may have left

The models that made and tested the fixes read these gaps in the code. None has been shown on the real programs, so none has a test yet. One that is shown moves to the README's known issues.

## May lose data, answer wrongly or leak

| Part | Lead |
|---|---|
| Exports | One that has ended at a rescue could still be followed by an older one, if a taker can't list the folder. So could one of an adopted volume without fingerprints whose guest has just rewritten a block with the same bytes |
| Copies of the array | With the site's own etcd, `recover` can't tell an old one |
| Revocation | NBD clients don't check a server against the revocations. Nor do commands check a site's own etcd, which gives them the list |
| Readers | A VM with a plain name, which 0.3.0 has started or which got it by hand, may reconnect to other content if it migrates or is saved while its daemon is down. [Pinned names](pinned-names.md) end that for all others |
| Upgrades | A clone without a digest that the preview has upgraded is not served. A slow copy of 0.2.0's array in which blocks were only overwritten passes |
| Saved VMs | A save made without etcd stops protecting what it reads if its host reboots first |
| Mounts | A replica that keeps being refreshed could gain a silent newcomer's visit, and so count as confirmed |

## Looked into, and left

| Lead | Why |
|---|---|
| A folder that loses only its last 10 s in a power cut goes unnoticed | The array has then lost flushes that it answered, and no holder is left. Only etcd could tell, and no guest's flush may wait for that (P44) |
| A folder that has gone back, and takes over 5 s for a read, gets a new head | Waiting would [hang guests](bugs/hung-files-stop-guest-at-takeover.md). The disk serves nothing old, and with the right folder a reopen loses nothing: `a_new_head_in_an_old_folder_…` in rollbacks.rs |
| A host that is frozen just after reading its fence mark can still send that write | Any check can be followed by a freeze, so only the array could refuse the write, and a shared mount can't. It takes a false report that the host is off |
| A peer that is paused while etcd is full never rejoins | Not there. On two real hosts the guest's writes went on as soon as the peer did, and the peer was a member again once etcd had room |
| A second start takes and auto-resets the disks of a VM whose whole host is frozen or cut off, or whose daemon and watcher are both dead | Nothing tells that from a dead host, whose desktops must start with no fence. The old copy writes nothing afterwards |
| Nothing locks a plain disk's volume while its daemon is down. | Not tried. The lock guards against a QEMU that is started on the volume by mistake. It would need a process that outlives the service, for every kind of client |
| `handover --to` has no guard if the source's daemon dies within a second of the source's first new write | The destination asks once a second. The command is the operator's word that the source has not run |
| `disk release` ignores a saved VM and an overlay | It discards nothing: the volume has the same bytes, and the save or the overlay can be pointed at it |
| A power cut within a second of a disk-only snapshot leaves its overlay unmarked | libvirt calls no hook for that snapshot. The disk stays attached, so rollouts wait, and the next boot with the overlay sets the mark. Only a reset after a detach or with `--force` hits it |
| A read-only disk changes under a saved VM while one writer stays attached | It changes under the running VM in the same way, so the restore adds no harm |
| An idle VM has run through the upgrade from the preview with a disk that was hot-plugged, or that it uses over TCP. `disk attach` and a start in Proxmox can take that disk | The preview has left no trace of that client, and its token looks like one that Proxmox has left active. libvirt's starts and plugs refuse |

## Others

- Once, after `recover --allow-older`, `disk reopen --all` passed over a disk that a reopen by name then handled.
- Once, at a load of over 100, a cached read hung in the check's `array_down`, and once a guest in `truthful_lists`. Both may be listed bugs.
- `record_at_stop` has no time limit, so a stop on a full array may never end.
- A drain that is stuck on a rotten block of a segment advises a reopen, which names the damage and mends nothing.
- `disk check` doesn't check manifests.

## Plain volumes: no fix

- A drain only samples the volume. It has read back a block of each write that it made, so it can miss only later damage, which no drain can rule out once it has returned. Reads, exports, checks and releases compare every block.
- An adopted block that no host has read has nothing to be compared with. Only reading the whole volume before the adoption would give it that, and fingerprinting is that reading.
