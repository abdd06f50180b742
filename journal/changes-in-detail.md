# Each release's changes, in detail

[The changelog](../CHANGELOG.md) keeps what an operator needs in order to upgrade. It had grown to 5,800 words, so its lists of single fixes moved here.
Each was true of its own release.

## 0.4.0

### No longer lost, or answered wrongly

- A VM whose host has no peer and a hung mount no longer reads older data after hosts with a copy of etcd have taken its disk. In return, such a VM's cached reads wait while the array is down.
- Logging keeps up on a busy or uneven network. Hosts used to take its delay for a queue at the array, and left writes unlogged for minutes.
- Logging also keeps up if the array stands still every few seconds. On an overloaded array, reads can be somewhat slower than in 0.3.0 for that.
- A host whose mount hangs, fails, is much slower than the others' or has become read-only logs its disks through other hosts. Its guests' writes no longer wait, a power cut meanwhile loses only the usual 10 s, and its VMs can be migrated.
- A start or a plug that fails no longer costs a desktop its save, or an overlay its base. A restore that was cut short can be repeated unless a disk was written.
- A reopen has the last writes of an owner that died just after a checkpoint, and an owner that was paused goes on without etcd. If etcd is down, and a dead owner's peer crashes too, the disk now needs a reopen, which loses nothing.
- A reopen, a checkpoint and a check no longer trust a file that the array has rolled back and that the host still has open.
- Hosts whose mount has failed don't log into a copy that was made file by file, while an absent host may still have the array.
- A copy of a disk's folder is refused however many restarts of its VM have overtaken it.
- An export no longer steps back after a host was stopped while its disk changed hands. It waits for the new owner instead.
- An import or an adoption notices a writer through a shared mapping, and doesn't believe holes that the file's allocated size contradicts. Nor does an export or a restore of a plain disk.
- `image import` refuses a raw disk, compressed or not, that ends before its last partition does. `--size` says that this is meant.
- `disk delete` spares a disk that is read through a host which doesn't answer.
- A used save can't be restored again beneath an overlay that its VM got while etcd was down.
- A QEMU could read on in other content through a relay to the Unix socket, with a second drive, or after a revert to a snapshot that was taken just after a CD went in.
- A host no longer goes on calling a sound disk damaged after a reader has left just as that disk was opened elsewhere.
- A reader could be told a size that its disk no longer had. It now waits in its handshake for the true size.

### Other changes

- A backup of a disk that has no VM goes on while etcd is down, and no longer costs etcd a request for each read. If its host dies, that disk's next start takes 3 s longer.
- A guest keeps its connection when its host is cut off in the middle of its writes. A daemon that is restarted serves its guests until it can end at once.
- `status` warns of an array that is running out of inodes. After a takeover, the age of the oldest unlogged write is no longer too high.
- `status` shows a folder that has been emptied under an idle guest. `disk handover DISK TOKEN` fails if it is given the destination's token, where it used to do nothing and succeed.
- If the migration of a restored VM fails before its destination runs, the hook now detaches that destination. Its tokens used to stay until the next migration.
- **A disk can be served over [vhost-user](../docs/vms.md#vhost-user),** which makes cache hits quicker. `disk attach`, `disk run`, `disk uri`, `libvirt xml` and `libvirt plug` take `--vhost-user`. NBD stays the default.
- Commands on many disks ask etcd a tenth as often, and a drain works on 256 at a time. Pushes and resets are several times as fast.
- On a terminal, `status` and the listings show after a second that they are still asking.
- A set of desktops that is deleted or shrunk while it grows leaves no disk behind.
- blockpool's own etcd keeps 2 minutes of history, and no longer an hour. On your own etcd, set `ETCD_AUTO_COMPACTION_RETENTION=2m` before the site outgrows 200 hosts.
- **A guest that writes more than its buffers hold is logged faster,** since its next batches go to the array meanwhile.
- A VM's start, each batch of writes and each idle guest cost the array fewer ops.
- **Durable flushes on a plain disk no longer slow down after the first thirty.** While they go on, its home volume is brought up to date every 5 s.
- **`blockpool desktops`** makes, resizes and deletes [sets of desktops](../docs/desktops.md), pushes a new image to them, and rolls that back. `disk clone` has `--auto-reset`.
- **`blockpool image rehearse`** boots an image once under QEMU, so that its first desktops follow a trace. `status` has a note for an image that has clones and no trace.
- A desktop that strays from its image's trace waits less, which matters most after a single rehearsal. So does one of a new version with a borrowed trace. Hosts go on loading boots beside working desktops.
- A missing volume is warned of once a minute, and no longer for each request.
- Tools that read only a header, as `image delete` does of every clone, no longer keep an image's first boot out of its trace.
- **`blockpool df`** shows live data, garbage and snapshots by set and by disk, what sharing and compression save, and whether the hosts' memory holds all boots.
- **`blockpool report`** says how the boots of up to 30 days went, also as a page with charts, and **`blockpool disk show`** why one disk is slow. Each host keeps up to 32 MiB for that under `/var/lib/blockpool`.
- The first lines of `status` count a disk that is in use as `open`, and no longer as `dirty`. Its JSON and `disk list` are as before.
- **Every host keeps every image's boot in its own memory,** so no block moves while desktops boot. Boots take up to three quarters of the read cache, also with `host.prewarm = false`. `image list` has a new column for it, `ON HOSTS`.
- Hosts no longer fetch content ahead that they have under another image, and have at most 2 MiB of it on the way, so mirrored writes wait less.
- Guests that boot together no longer queue for one thread: each gets its own, which answers its cache hits. `blockpool_direct_reads_total` and `blockpool_hit_threads` show that. It needs `host.clock_may_stop` to be false, as it is on bare metal.
- A lone read from the cache takes less than half as long on a host with idle cores, because the daemon polls during a guest's burst. That doubles its CPU time in a boot, and ends when the VMs need the cores. `blockpool_polls_total`, `blockpool_polling_microseconds_total` and `blockpool_polling_threads_allowed` show it.
- A disk's own blocks count as hits in `status` and the metrics, when they come from memory or from another host.
- A disk has a [pinned name](../docs/vms.md#readers), `DISK/@PIN`, which never comes to mean other content. `disk uri`, `libvirt xml --read-only`, `libvirt plug --read-only` and `libvirt pin` give it.
- `image import` has `--format`, `--size` and `--sha256`, and refuses Bochs, cloop, Apple, Android, Partclone and Expert Witness images.
- `status` shows how much of adopted volumes has no fingerprints yet. A release is refused while the clone's image has no index.
- `disk list`, `status` and the metrics call a write logged only once `disk export --from` has it, which is now up to 4 s sooner.
- The reopen of a disk with durable flush says what it has checked, and what nobody can tell.
- Cleaning, trims, stopping hosts and `recover` go on when the array is full, since files in `.blockpool/reserve` hold room for them. The reserve takes 4 MiB, and up to 256 MiB once the array is nearly full.
- Live data can now fill the array up to that reserve. New disks and snapshots then wait or fail, until you make room.
- A Proxmox node that boots while etcd or the array is down starts its other guests after a minute.
- In Proxmox, a clone or a backup of a stopped VM no longer takes its volume from a VM on another node whose daemon is restarting.
- `disk revert` and `disk check` skip the holes of a sparse image.
- An export, a check, an import or a restore gives up after 30 s if the array begins to fail under it.
- `join` names etcd's version if that is why the host gets no seat.
- A write of less than a block no longer holds up its guest's writes to other blocks while the old content is fetched.
- `array init` and `recover` work on a share that refuses `chmod`.
- A slow host no longer loses its share of the cache: a read that it is late with goes to a second host too (`blockpool_second_asks_total`). New disks get the quickest peer, and idle ones stay with a peer through a short pause (`blockpool_peers_replaced_total`).
- Restarting a daemon that has a backlog pauses its guests for a few seconds, and no longer until the array has taken all of it.
- A daemon logs why whenever it hangs up on a client.
- Both services run in the root slice with `CPUWeight=1000`, so that busy guests don't starve them.

## 0.3.0

### Fixed

- A disk is in use for as long as its VM's process lives, also after a daemon's restart. That process never gets another token by reconnecting.
- A core dump or a short pause no longer spoils `virsh save --xml`. An unplugged disk stays its VM's own through a migration, a save or a revert. A revert to a snapshot from a VM's first moment keeps the disk.
- Auto-reset holds at every fresh boot or plug. A failed restore can be repeated, also if its host has crashed and etcd is lost, and a refusal costs no managed save. Stale memory is refused in more cases. Owed handovers outlive a reboot.
- A used save is not restored again once its VM has got an overlay or another disk. A start that libvirt gives up keeps an overlay's base. A rollout spares every saved clone under libvirt before 10.5 too.
- Many VMs that migrate just after their start no longer hold up libvirt for 30 s.
- A reset, revert or resize that has failed is not carried out later.
- An idle VM over TCP keeps its disk from a forced reset, also after a tool has used its token or a migration has failed. On Linux 6.9 or later, a daemon in a container gives no process a second token.
- A QEMU's idle read-only drive gets errors after a reset, also if it has closed another drive on that disk. A CD can be ejected, reset and inserted again after a daemon's restart.
- The manual's restore in place also works if another file has replaced the disk's volume.
- A plain disk that waits for a fence which its restored array can't take says how to go on.
- An import knows LZMA, `lz4 -l` and old tar files by their content or name, and refuses them.
- Hosts refuse a copy of the array that the running hosts don't use. If all are led from a working array to a copy while a host is away, they log nothing until that one is back or fenced. Reopens, checks, exports and restores notice a folder that has lost writes, even the last durable flush before a power cut.
- A reopen keeps all that it gives up in `ID.given-up`, and names damaged snapshots and a lost image. If it gives up written-back writes, what an adopted volume had no fingerprints for counts as damaged. Don't empty that folder while its disk waits.
- A release, an import and `image create` read back what they have written. Drains, checks and releases compare more of a plain disk's volume. Fingerprinting ends despite bad sectors and busy guests.
- `upgrade` refuses before it locks 0.2.0 out, if it could not finish. With `--without-etcd` it also runs on a new machine.
- `--skip-bad-blocks` gives up only blocks that fail in two readings. `disk reopen` finds a disk whose hosts lost power while they opened it.
- A full etcd or a read-only array no longer hangs running guests. The crash of a host without a peer needs no reopen. Exports and `durable-flush on` wait for no fence. A trim on NFS 3 takes no room.
- libvirt starts after a minute even if etcd is down. Proxmox's guests stop before the daemon, and its parallel allocations and full clones work.
- On a site that `init` has set up, only recorded certificates are admitted, so a backup of the array lets no former host or expired token in. A revoked key can't pose as etcd.
- Hosts find etcd through the array if its members have changed. A member that can't start is replaced, and members move so that no two share a failure domain. `status` notices a member whose disk hangs, and BlockpoolEtcdUnreachable fires. A recovery keeps N.
- A host that joins again keeps its settings. Check `domain` on hosts that have joined again earlier.
- Revocations outlive a restored etcd or array. Neither a stranger on a stopped member's port nor one member with old data can unseat etcd's members. `ca revoke --certificate` works for a lost machine whose name a new host has.
- Deleting a disk in a cluster that was recovered from a copy leaves the original alone. A file-by-file copy that has missed a VM's run is refused.
- A reopen outlasts a stall of etcd, and leaves a disk alone whose holders were only cut off. Cleaning no longer sticks on a tight array. `etcd reset` spares a member that is just getting its vote.
- A VHDX or qcow2 file that is cut short is not imported. The manual's backups are closed to other users. A delete names the data that a reopen has given up.
- A host's lost path to the array holds up no drain of a closed disk. Its peers copy its guests' writes to the array, so a power cut meanwhile loses only the usual 10 s, but for three [known issues](../README.md#known-issues).
- An export no longer steps back after the array has held up a change of hands. A plain disk's trims are written back on a full array. A failed flush of a volume needs no etcd.
- BlockpoolArrayFull is a critical alert, and BlockpoolWritersThrottled fires for a single guest too.
- A drain mends an image's lost manifest, and `recover` names an image that has none.
- While the array is down, a clone's read no longer hangs if it spans cached blocks and new writes.
- `status` no longer blames what has been mended.

## The preview of 0.3.0

### The promises

The README's five keep their words. Of [the others](../docs/promises.md), P16 and P39 to P42 are stronger: only the write-back of a plain disk waits for a fence.
P3, P22 to P24 and P28 are reworded for folders. **P7, P12, P13, P17, P29, P44, P45 and P49 are weaker,** as that page marks.

### Added

- `disk attach`, `disk detach`, `disk handover` and `disk run`, a libvirt hook that runs them, and commands that print a disk's XML and hot-plug it.
- `init`, `join` and `invite` [set hosts up](../docs/getting-started.md), and `blockpool-etcd.service` keeps three members of etcd. `ca list`, `ca revoke` and `ca crl`.
- `disk reset`, also to a new image and for all its clones, and `disk auto-reset`. `disk resize` and `libvirt resize` grow a running VM's disk.
- [Snapshots](../docs/snapshots.md), reverts, `image create --from-disk`, and dirty bitmaps for incremental backups.
- A [storage plug-in for Proxmox VE](../docs/proxmox.md).
- `blockpool top`, metrics for each disk, and hit rates for the last five minutes.
- `disk export` and `disk check`, which with `--from` need no host and no etcd. `disk delete --force`.
- NBD's `base:allocation`, so that copies of thin disks stay thin.
- `image import` takes qcow2, VMDK, VHDX, VHD, VDI, compressed files and pipes, and follows no name in a header. Archives are refused.
- `status` names an overdue handover, attachments whose host is gone, a dead member of etcd, a full etcd, a guest that hangs, an array that is filling up, and copies that needlessly share a failure domain.

### Changed

- A damaged block fails only its own reads.
- `recover` restores only names. It keeps attachments, and no disk needs a reopen because of it.
- `disk reopen` ends all attachments. A disk that waits for one can't be detached before.
- `disk delete` and `disk release` refuse a disk that is attached. A reader doesn't stop them. `disk release` compares the whole volume with its fingerprints.
- Commands refuse a file that QEMU has locked, and give up after 30 s of a full or failing array. A drain waits for room.
- Write-zeroes with `NO_HOLE` allocates in a plain disk's volume. Give QEMU `discard=unmap` to keep volumes thin.
- Idle hosts load images from the array before any guest asks. `host.prewarm = false` stops that.
- A busy host with 1 GiB or more uses up to eight more cores.
- A disk's own blocks are read ahead, and those of its boot are kept together in its folder.
- A `host.memory` beyond the machine's or its cgroup's is refused, and so is a second daemon on a host's socket.
- New certificates have P-256 keys. Existing ones keep working.
- In the model, storms cost the array under two fifths of the write ops, and a burst drains in seconds. [`rush`, and the drain of a plain disk's scattered writes, are slower](write-costs.md). So are cloning and deleting.

## 0.2.0

### Added

- A redo log for each disk. After losing every host, `disk reopen` gives each disk as it was a few seconds earlier.
  `disk durable-flush` keeps whatever the guest has flushed. See [power-cuts.md](../docs/power-cuts.md).
- A dead or hung host's disks are served before it is fenced. [Their drains wait](../docs/fencing.md#while-a-former-owner-is-unfenced), and `status`, `disk list`,
  `blockpool_unfenced_seconds_left` and the alerts `BlockpoolHostUnfenced` and `BlockpoolFenceOverdue` name the host.
- `blockpool recover` rebuilds a lost etcd from the array, and loses no write if the daemons still run, even of a disk that was changing hosts. What can't be logged
  without etcd is saved on the array. An etcd that was restored from a
  backup is now refused, and so is `array init --take-over` on another cluster's disks. See [recovery.md](../docs/recovery.md).
- Linked clones, on storage without reflinks, where a clone used to be a full copy. **A linked clone's volume alone is never the disk,** and `disk release` fills it in.
  `disk list` shows which disks are linked.
- An index and a boot trace for each image, so that neither a restart nor a new version of an image starts cold. `image index`, `image warm`.
- A manifest on the array for each image and disk, and `disk restore`, which brings a disk back from a snapshot of the array's folder.
  With `--redo-log` it does without the manifest.
- Any interrupted command is finished by running it again, and none needs `disk delete` for that.
- `disk delete` takes several names. Each image is also exported as `NAME@ID`, for overlays.
- In the lab: `--backend mount`, real NFS in an emulated machine, `--start`, `--vary`, and the scenarios `storm-head`, `login`, `rush`,
  `workday`, `stream`, `own-files`, `unaligned`, `isolation` and `qemu`. `results --before DIR` compares two builds in turn.

### Changed

- The metadata volume is gone, so one lost write can no longer hold up all of a host's clones. `disk adopt --scan-against` is gone too: an adopted disk has no image.
- An image without a boot trace also borrows one when it is cloned, and cloning starts to load a borrowed trace.
- Writes cost the array more in all, and less at the peak. Redo logs [take space](../docs/power-cuts.md#space), and on a full array a
  disk drains only overwrites that fit its reserve of 1 MiB.
- A cold storm on 120 hosts is slower than with 0.1.0: see [the results](results-fleet.md).
- The daemon no longer polls. It ignores `host.polling`, and warns that the line can go. Two helper threads are gone too, so a host
  takes about a quarter fewer small requests a second from several deep queues at once.
- Logs and pages move off a host only if it is late for seconds, or stalls far longer than any other host. Hot pages have no relays.
- A host's name defaults to the machine's, and stays with its address until `blockpool forget`.
- **The fence agent is only asked whether a host is off, and is not run at all without `fence.supports_status = true`,** since one that was written for 0.1.0 may cut
  the power whatever it is asked. The daemon warns of an agent that it doesn't run. `fence.grace_seconds` defaults to 3, not 15.
- The alerts need a scrape every 2 s to fire within 15 s.
