# The bugs that 0.2.0 fixed

## Fixed: lost writes and wrong data

Several of these were only narrowed. That version's README lists what was left.

- `disk reopen` could give up a sound redo log after a read error, or the log of a host that was paused or that it couldn't reach, and let a VM from before the loss write to the reopened disk.
  It now refuses a disk with a client, also after `recover`, and stops at damage that it is the first to find. Give VMs their disk's `pinned_name`, which a reopen changes.
  `status` warns against powering off a silent member that has the only copy of some writes.
- A VM that used its disk's plain name and was idle during a reopen, an adoption or a restore wrote to the new content. Its process is now refused. So is a relay that is one process or forks without starting a program, and then for all its clients, until it is restarted.
  Over TCP, a disk that has been reopened or recovered needs its pinned name. With `host.nbd_listen`, adopting or restoring under an earlier disk's name always needs `--reuse-name`.
- `disk reopen` gave up the log of hosts that were frozen or cut off. A host that is silent must now be reported off first, by the fence agent or `blockpool fence`.
  So must one that refuses the call, as a firewall may, unless its daemon has been started again.
  Removing a disk or an image missed the clients of a daemon whose name another had taken.
- `disk reopen` gave up damage that had been found since the operator looked, or since its first run. Unless a drain or a reopen has told of damage of that kind since the disk was last drained, taken over or found sound, it now says what it is and must be run again.
  After `recover --accept-data-loss`, it gave up a redo log that only its own machine missed.
- If a command with `--reuse-name` was killed, an earlier image's name could then be given to other content without that option.
- `recover` lost writes that a peer had saved, if their owner had gone back to work, left its older file behind and crashed. `disk restore` could take a mirror with a hole in the place of the owner's saved log.
- `image delete` took an image from under an overlay if it was killed and repeated, and from under a clone or an overlay that `recover` had left out. `upgrade` trusted such a clone's old bitmap, also once its redo log was removed.
  `image delete` also missed an overlay whose header was only in a saved log, and a nameless image that has linked clones. While a left-out disk's redo log or saved log may have writes, `image delete` now needs `--ignore-overlays`, even if that disk is no overlay.
- `disk reopen` of a linked clone now fails if it can't write the copy of the map. On a full array it does so only if the old copy is wrong. The disk is served, and `drain` finishes the job.
- A reopen or a delete removed saved files that an array which had gone back still needed.
- `array init --take-over` ended daemons that held writes. `recover` and `disk reopen` advised removing sound saved files in a copy of the array, and `recover` went on if it couldn't remove those that no longer count.
- A command that had been overtaken by another, and was then killed or lost the array, could leave a file that kept a deleted disk's space.
- A host that was leaving without etcd could free a part of a redo log that the disk's next owner still read.
- A dead owner's writes stayed unlogged for as long as many other hosts had no room for them.
  So they did until its fence, if its VM was started on a host that was too small for them. A larger peer now logs them first.
- A writer process that died on an idle host was replaced only at the next write, which waited if etcd was down by then.
- While etcd was down, one failed flush kept a disk from being logged until etcd was back, so that a power cut lost all its writes since.
  After the death of a writer process, or a write that may still land, it still can't be. Its writes now wait, and `status` says `no etcd`. Unless a write of its own may still land, its last writes are saved in a file on the array, which outlives a power cut, and its reads then wait too.
- With nothing left to apply, `drain` passed a volume that only gave errors, or a LUN that was gone. It now fails unless the command's machine or a running host can read each volume.
- A write that an unknown network file system gave up with `EIO` or an error of the network, or whose FUSE process died, could land on drained data. Its disk now waits for that host's reboot, as on NFS.
- The unanswered writes of a killed VM could land on its successor's: over TCP, or after a migration was rolled back. Over TCP a disk now takes writes through one connection at a time, and doesn't offer multi-conn.
  After a move, a restart or another writer, a connection's first write there waits for a sign of life from the client, which costs a round trip. A client that reads nothing until a large first write is sent is then closed after 10 s.
  Behind a relay that sign proves nothing, so the connection is closed if the disk may have been written through another host since its handshake. A live migration over TCP therefore costs a reconnect.
  It is also closed if a client at its own host's Unix socket has written since. A relay must not reconnect by itself.
- A relay that was paused or slow could put a killed VM's writes on its successor's. On the Unix socket too, a disk now takes writes from one program at a time: a process and its forks.
  Another that was connected can read on, and has to reconnect to write, unless it is `qemu-io`, `qemu-img`, `nbdcopy` or `fio`. Give each VM a relay of its own, if it needs one.
- A killed VM's write in a paused host could land on those of a VM that had been connected, and idle, since before an earlier writer's first write. Once that writer has hung up, the idle VM's first write now needs etcd.
- The owner of a dirty disk that had lost its peers served older data for up to 10 s if a copy of etcd ran beside its own. Every read without a lease now waits for a look at the array.
- `recover` could bring back an unanswered write that reads had shown to be gone, if the disk had changed hosts again before it could log after a failover.
  A client that says goodbye and ends without waiting for its answers can now lose those writes, if the disk has another writer or was last written through another host.
  A connection's first write waits for other connections whose writes lack room, since a relay may hide that their client is dead.
- A reopen that had been suspended could give up a later log, whose holders were only paused. A repair of an index took an image that changed meanwhile for the right one.
  A repeated `upgrade` could trust a stale bitmap. On NFS with `noatime`, `disk restore` missed that its source changed.
- `image delete` missed an overlay that was made while it ran. `image import` took an undrained volume by another path, and what an interrupted import had left. `disk restore --reuse-name` could give an image's name to other content.
  `disk reopen` gave a linked clone whose volume had gone back zeros in the place of its image's blocks. Such a disk now needs `--volume-only`.
  Drains that were held up and then killed could leave an older copy of a linked clone's block map, so that this option lost drained zeros. A copy now goes to new room in the file if the last one was interrupted or is still being made.
- With every manifest lost, `array init --take-over` gave up what daemons had saved. `image import` took the volume of a disk that `recover` had left out.
- A host that had missed `disk durable-flush on` answered flushes at once. Every flush now goes to the disk's owner.
- An orderly shutdown lost writes if etcd stopped amid it or a dead host was unfenced, and daemons never ended. Nor did a restart beside a dead host, or a shutdown just after a host's death. SIGHUP killed the daemon, and is now ignored.
- Daemons that are stopped while etcd is down save what they hold in a file `_blockpool-saved-*`. So if the array takes the file, a disk that was changing hosts loses nothing, and a disk can need a reopen only if its VM is still connected, or was stopped amid a write that had no peer. A daemon that a VM keeps saves the logs that serve nobody, and stays. A disk whose owner it has not heard from for 5 s then waits for etcd. `disk restore` applies such files too.
  After the next start, those writes are put in the redo log before the disk is served, so a second power cut keeps them.
  A daemon that is stopping gives up the unanswered requests of a client that has hung up, within 2 s.
- While etcd was down, one failed write to the array stopped the logging of all of a host's disks. Logging now goes on if that write is known to be over, and for the other disks after a failed flush.
- If the array's marker was lost with etcd, and no daemon ran, `recover` deleted the writes that the daemons had saved.
- An adoption took the volume of a disk without a manifest as whole, although `recover` had kept its last writes in a saved log. It now needs `--volume-only`.
- A host that `recover` had abandoned could write to a disk that had lost its manifest and been adopted since. Nothing is now adopted until every such host is fenced.
- An adoption left the redo log of a disk without a manifest in place, and `disk restore` could later put its writes over newer ones. It is now set aside as `damaged-redo.NAME.ID`, unless the volume has lost its hidden name.
- `disk restore` left out the writes that daemons had saved for a `recover` that had not finished.
- A volume that was rolled back in place in the middle of direct writes lost the earlier ones. A block of the earliest is now read back, which is only a sample, and costs a read for each such round.
- A drain could succeed although the redo log had been rolled back in place while its owner waited for etcd.
- A command of the unreleased f928403 could undo a reopen's new pinned name, or give up saved writes. It now can't read this version's records, and running daemons refuse its `recover`.
  With no daemon running, its `recover` still ignored saved writes. New markers have version 2, which all earlier programs refuse, and an old marker is raised to that when a daemon saves writes.
- If a disk's owner died unfenced and fewer than N + 1 hosts were left, its last writes stayed unlogged, for a power cut to lose however much later.
- On an idle array that had become slower, a power cut could lose far more than 10 s. So it could just after a host began to write, among many hosts.
- A write just before `nbd_shutdown` could be dropped, if another connection of that client began to write.
- While etcd was down, a guest that was writing hung at its first write through another of its connections. `status` now says which guests wait for etcd.
- Writes that a power cut had lost came back all over a disk when a bad data block of its redo log was given up, or in a backup in write-through mode. They still can in that block itself, or if that reopen is interrupted.
  `disk restore --redo-log` gave zeros for the image of a linked clone whose file had been grown.
- A copy of a linked clone's volume that had been grown by zeros passed for a whole disk once its image was gone. An adoption or an import now reads the zeros at a file's end, which is all of a blank LUN. `--as-is` skips that.
- If an image changed during a reopen, a whole clone's volume could keep the change. The reopen now fails, and a later drain or release puts the volume right.
  So it could if the image changed, and the disk moved, at the very end of the reopen.
- A disk whose size is no multiple of 4 KiB read what its file has beyond that size, and could then wait for a reopen that lost writes.
- A disk's next owner counted a batch whose flush had failed, and could join an old note to a redo log that had just been put right.
- One bad bit or sector in a redo log's notes or data could cost all that it held, and four bad blocks stopped all applying. Each now costs that block
  at most. `disk reopen` refuses until the sound blocks are applied, and `disk restore --skip-bad-blocks` saves the rest of a damaged snapshot.
  One bad bit in a batch's header costs nothing. A bad block no longer keeps a host that is short of memory from serving the disk, and no number of them from applying the rest.
- After a power cut, damage near the end of a redo log could lose durably flushed and write-through writes without a word. It is now reported. A durable flush takes
  six round trips to the array, where it took two. Damage to other writes is reported once they are 10 s old, also if a note is damaged too, which costs two more writes and flushes for each batch.
  A drain waits for both of those notes. During a flood of writes, each host tells etcd instead, at most every 4 s.
- On a full array, a block map that had no room stopped all logging of its disk, even of batches that fit the reserve.
- A lost header, a bad block map or a bad sector at the end of a redo log made `disk reopen` give up all its writes. The new redo log now takes over those that are sound.
  Each header now outlines the one before, and each note the last, if there is room. A lost header that is so outlined costs nothing, even beside a lost note, or only its own blocks if its data is lost too.
  Sound writes are also taken over if the power was cut while `disk write-through on` ran, even if etcd was lost too.
- Damage to a linked clone's redo log could undo drained writes and flushed zeros. A drain now waits for one more note. A linked clone without
  its block map can be reopened or restored with `--volume-only`.
  It then keeps its drained zeros too: `drain` copies the map into the volume's file, which grows by 28 KiB and 1/16,000 of the disk, mostly as a hole.
- Writes that a power cut had lost stayed on the volume, and came back if the redo log was later given up. `disk reopen` now searches for them, which
  reads all of a clone that isn't linked. The disks are served meanwhile.
- After `recover` from an old copy of the folder, an old redo log overwrote a LUN's newer data. Such a disk now waits until it is reopened by name.
- An image that had changed was served, merged into partial writes and copied into clones. Every block is now compared with the index first, which slows cold reads.
  Reads wait while an index is wholly lost, until `image index` writes it again. Where the storage can clone, `disk clone` reads the image through. `upgrade` indexes the images.
  Every new image has an index: `image adopt --no-index` is gone, and a clone's manifest has its image's digest. An image that was adopted with it is not served or cloned, and nor are its clones served, until you run `image index`. A new clone, a restore and a release check what they have copied, and not the image.
- One rotten block of a volume could make `disk reopen` give up all that was not on the volume. It now gives up only that block.
- A bare mount point, an old copy of the array or a `soft` NFS mount was taken for the array. It now needs a marker, which
  `blockpool array init` writes.
- A volume was taken for another of the same name, after a delete, a resize, a stalled import, or an adoption under a second name.
- The fence agent could power off the only hosts that held a disk's writes. blockpool no longer cuts any host's power.
- An array that went back to a snapshot or a lagging replica was served as if nothing had happened. Each disk that it would set back now waits.
  `drain` checks the redo logs of clean disks too, so it needs the array. `disk reopen` keeps a damaged redo log, and names the file.
  So does a disk whose files are rolled back in place under its guest, or whose volume alone is old, and `disk restore` refuses such a volume. A volume is judged by a sample of its
  last writes, so still stop the hosts first. A read of a disk's own blocks that misses the cache takes one more round trip to the array.
- An etcd that had gone back under its own cluster id could give a disk two owners, or serve it from older data: a copied folder, a restore with a raised revision, or one old member in a partition.
  It is now refused, and needs `recover`. Each change of a disk's owner or peers waits up to 0.5 s for a notice on the array.
  An etcd that lacks only what a failed or killed command has done is refused too. A command that can't list the array's notices refuses to run.
  The owner of a clean disk served older data for up to 10 s after it was taken over in a second etcd. Its reads now wait for a look at the array, unless that is down.
  With fewer than N + 1 hosts that is every read: a cached one takes 110 to 210 ms on an array of 20 ms, where it took about 5.
- One false report that a host was off switched fencing off for all its later writes, and a clone of a machine could pass for that
  machine after a reboot. `blockpool fence` now needs the array.
- A logical volume, a loop device or a file on an adopted LUN could be adopted as well.
- An image could be deleted under another image that is a qcow2 layer on it, or under an overlay on a LUN that the command didn't see.
  A deleted or released image's name now goes to other content only with `--reuse-name`, since overlays elsewhere may use it.
- A disk that moved every few seconds was never logged. The systemd unit could kill a stopping daemon that held the only copy of a log.
- The unlogged writes of a disk that waited were shown as zero. They are counted now, or shown as unknown (`null` in JSON).
- A VM that was left running could read and write the next disk of its name. A deleted or released disk's name now needs `--reuse-name` too.
- `disk restore` took another or a damaged image, and another disk's volume. It now checks them, and needs `--trust-files` where it can't.
- A linked clone's volume was adopted or imported after `qemu-img convert`, and a guest could forge its label. No new disk may be 1,000 bytes past a multiple of 4 KiB.
- Refusals advised `qemu-img` commands that would follow a guest's header, and could copy a host's files into its disk.
- A refused connection counted as a host without clients. Removing an image now needs every host that is not forgotten to answer.
- `upgrade` and `adopt` took volumes that a daemon of 0.1.0 could still write.
- A repeated `upgrade` made a clone read from an image that had replaced its own. After `recover`, `adopt` took the incomplete file of an interrupted import or restore.
- With no write left to apply, `drain` passed a volume or a linked clone's image that was removed, replaced or shrunk, and `disk release` a volume that was shrunk, or a LUN
  whose link was gone or replaced. Two releases of one linked clone undid each other's work.
- The guide's check before taking blockpool out passed a half-released disk, and its way to give an adoption up could delete the volume.
- Losing etcd lost writes if a host had been fenced by a move, had a new mount or an array error, or had crashed. Hosts now save their logs.
  `recover --abandon-hosts` gives up only hosts that don't answer, and `recover` waits for a host that was forgotten and has joined again, or that has never been able to write to the array.
- A removal that was paused across `recover` could make the next `recover` leave its disk out.
- `recover` could bring back a disk whose delete was interrupted, without its last writes. It could apply the saved log in an old folder to a LUN, and lose writes if the old etcd came back
  while it was paused. One manifest that hung, or that failed beside a draft, kept every disk down.
- `drain` and `disk reopen` gave up after 5 s on a takeover that waited for hosts that run. They now wait 30 s for those.
- `disk list` showed copies that no longer existed.
- On NFS, a slow `disk release` or `disk delete` that a second run had finished could empty the released disk, or a file with another link. A host could
  go on reading the marker that a second `recover` had replaced. With a small `wsize`, a dead owner's last batch could count as flushed.
- A write that NFS had failed could land on newer data, after `umount --force` or through a link to a `soft` mount. On NFS, a disk whose write fails
  with anything but a refusal, `EIO` included, now waits for that host's reboot before it is drained. The same holds on SMB and some other network file systems, and a `soft` SMB mount is refused.
- A lost manifest could silently undo a disk's settings at `recover`. It now has a second link, and `drain` without names writes it again.
- A fence agent that couldn't start passed for a report of "off". An agent must now print `Status: OFF` with its code 2.
- A fence agent that was given an option in `fence.command` ignored its input, and rebooted the host. A daemon now refuses to start with one.
- A LUN that lost its volatile cache and failed no request lost drained writes. Each write to a LUN now asks for FUA.
  If Linux says that the LUN has such a cache, each write and discard is also read back. The last bytes of a LUN that is no multiple of 4 KiB long no longer pass through the page cache, from where they could land late.
- `image import` took the volume of a disk that was not drained. `status` didn't say that writes wait for a fence if their disk had moved with a full ring.
- A second daemon could take a live host's name while that host's port forward was down. A daemon now starts again only once its advertised address leads to it.
- The restart of a container passed for a reboot. A daemon in a container with its own boot id now needs `blockpool fence` after a real one.
- `disk restore` and `image import` could take a device's earlier content from this machine's page cache.
- A disk that kept moving quickly was never logged while a former owner was unfenced.
- A read-only LUN was adopted as a disk, a qcow2 file was imported as raw, and an image could be deleted under qcow2 overlays.

## Fixed: others suffering, or the operator misled

- A client that said goodbye over TLS could get a reset in the place of its last replies.
- Reads and partial writes of a disk or an image whose clients had hung up, on its owner or on another host, could take a daemon past its memory, or hold up its guest's flushes and cached reads. A read of several MiB waited for its connection's writes.
- A long takeover never ended while another host waited for the disk, nor did a failover on a slow link. After a new mount, a disk that kept moving never drained.
- After the array's file system had crashed and was mounted anew, a guest could hang for good. A new mount just after a daemon's start kept its host's reboot from counting as a fence.
- After a shutdown beside a dead host, disks that nobody had opened since needed a reopen if the power was cut before that host's fence.
- If a reopen met an old copy of a redo log, the right one could be refused when it was put back.
- `drain` succeeded and left a disk dirty if its VM had been stopped while a write waited for a peer.
  So it did if a client had said goodbye and ended, or was killed over TCP, while its writes waited. It now waits for those and says so. It also waits for the stuck writes of a live client over TCP, which looks the same.
- A disk waited for a dead owner's fence if it changed hosts in its first batch after a shutdown without etcd.
- A host whose writer process had died kept a disk's last copy from being logged. Backlogs that waited for a fence could stop a host's other disks.
- `write-through on` could fail and hang the guest, just after its owner's death. An overtaken `disk adopt` could keep a volume from being adopted again.
- A guest's trims could take a daemon far past `host.memory`, and stall its other guests. Block maps now count against the limit, and a disk whose map
  outgrows its host [waits](../docs/sizing.md).
- One manifest that couldn't be read made `recover` fail. It now leaves that image or disk out, and says so.
- Silent connections to a host's port locked out commands and other hosts. A journal that wasn't read froze the daemon: lines are now dropped and counted.
- A stranger's TLS hellos delayed guests' reads of the array by seconds.
- With `replicas = 64`, writes were acknowledged with no copy. The most is now 63. A host with another `replicas` could shut all others out while they were paused.
- A host with `sharing = false` still served its cache to the others, and cached what they read.
- Any local user could hold up a fence. A mount whose path isn't UTF-8 hid the array, a new mount was never found while the old one hung, and hosts
  stayed with a member of etcd that had become a cluster of its own. Commands advised `recover` on its word.
- A guest that kept trimming its disk kept a drain from ending. `drain` and `disk release` waited for ever for a volume that had been removed.
- A VM that was started after a reopen, while etcd was away, could be refused as one from before.
- A move from a larger host could take a daemon past its memory with the disk's fingerprints, or with the list of what it had yet to apply.
- Other hosts' reads of several disks whose redo logs hung could take the owner past its memory. All its disks now share one limit on those.
- A small host that took over many disks at once, on files, could exceed its memory with the buffers of its reads, or of its writes.
- A hung or failing volume, a guest that trims, a slow peer, or a host without the array held up other disks.
- `drain` never returned for a busy disk that kept moving. A move no longer undoes what has been applied, and reads only the end of the redo log.
  A drain takes more of a busy array than other destage does.
- After a failover and the loss of etcd, `recover` could bring back a write that was never answered, and that a read had shown to be gone. It still can if the disk moves before its new owner has logged a batch.
- A disk whose hosts had ended with its writes logged, but not applied, stayed so until it was opened or drained. A running daemon now takes it over.
- A daemon that couldn't leave had hung up on all its VMs first, and one stuck disk with no writes kept it for ever.
- A host that had lost its mount could take a disk over, and then block it on every host.
- A crash of the daemon alone could get its hypervisor powered off on NFS. A separate process now does the writing.
- Killing the daemon together with its writer process held up all the host's disks on NFS until a reboot. Only disks with a write in flight wait now.
- `disk delete` wrote out what it was about to discard, and hung on a full array or a missing volume.
- `status` and the alerts missed a hung array, a missing mount and a slow peer.
- A second daemon of the same name evicted the first. Strangers could exhaust a daemon's memory. A failed long read was never answered.
- A VM that was started just after a host had died was refused its disk, if etcd was still electing a leader.
- While etcd was down, a short pause of an idle disk's only peer stopped that disk until etcd was back.
- The guide's steps for shutting down, moving the array and taking blockpool out lacked a check or a flush. Tests now run its commands from its pages.
- `drain` says so when it waits for a volume or an array that fails or hangs. `status` reports an etcd that is out of space, and no longer times a drain that would have to wait (`null` in JSON).
- Switching a setting off no longer fails for want of a fence, and `durable-flush on` then fails without switching it.
- While etcd was down, one failed flush of a volume kept its disk from being applied, and so stopped a write-through disk.
- A backup on another host took the disk from an active guest whose volume or mount hung, and so stopped its writes. The backup now waits, also after a pause of its host.
  A VM that has moved from such a host and only reads waits up to 30 s, and not 10, if its source stays connected.
- One host's mistaken `replicas` could keep all others from starting. N now changes only once every host has been started with the new one.
- A stalled mount, or many NBD clients that asked for the list of exports, could take a daemon past `host.memory`. On files, about 1% of a large host's memory is now set aside for threads.
- A wrong clock could prune a deleted disk's record while a host that was cut off still needed it to leave. A hung volume could keep a small host from taking a sound disk over.
- Strangers who left long TLS hellos or certificates unfinished could take a daemon past `host.memory`.
- Certificates are valid from 1970, so a host with no clock can start.
- A host that started on a full array took disks that it couldn't serve, and `status` didn't say why. It now leaves them to other hosts.
  The array keeps two hidden files of 2 MiB, which such a host and `recover` remove to make room for themselves.
- Clients that hung up on many reads of a large image that hung could take a daemon past its memory limit.
- A disk's overwrite dropped the old content from the cache although an image or another disk had it too, so that reads of it waited while the array was down.
  It now stays until its room is needed, and counts among the cached bytes until then.
