# A lost manifest switched durable flush off

**How it showed.** A disk's newest manifests were missing, as after a restore of small files from an older backup. Nothing noticed, and after `recover` the disk had its older settings.

**Cause.** Nothing compared manifests with records, and once etcd was lost nothing knew that a later manifest had existed.

**Fix.** Every manifest but the first keeps a second link in its volume's bin, which is read if the file is missing. And `blockpool drain` without names writes a new manifest where the newest is lost, damaged or different.

That mending could undo the manifest of a switch that had not yet swapped its record, and one unreadable manifest stopped it for all disks. It now never switches a setting off, and takes each disk by itself.

**Tests.** `lost-manifest-undoes-durable-flush`, `a_drain_writes_manifests_again_that_are_lost_or_damaged` and `a_drain_neither_undoes_a_switch_that_is_under_way_nor_stops_at_a_manifest_that_it_cannot_read`.

**Cost.** A rename and a flush for each later manifest, and one or two more lookups to find the newest. Such a drain lists the folder, and reads one manifest for each disk.

**Limits.** A folder that has gone back as a whole, hidden names included, has the settings of its time (R25). A manifest that f928403 wrote has no second link, and `disk restore` reads none. Images' manifests are not mended.
