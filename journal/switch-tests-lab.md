# The lab's tests, at the switch to the new store

Paths are under `crates/lab/tests`. A test that is not listed is unchanged. All that call `Cluster::stored` or `assert_holds` now read the disk with `disk export`,
where they read the image and the block map. A plain disk's volume alone must still be the same.

| Test | Promise | Fate | What changed, or what covers it |
|---|---|---|---|
| `torture.rs`: the six `the_promises_hold_*` | Every promise, under faults | deleted | `check.rs` plays their faults and planted bugs |
| `torture.rs`: `disks_move_while_they_are_overwritten_and_read` | No read is stale and no write lost across migrations | ported, to `scenarios.rs` | Same sizes, seed, pace and stays. A guest has one request in flight, and no longer trims, writes zeros or FUA, or keeps the source's connection. `check.rs` migrates under such requests |
| `torture.rs`: `an_owner_and_its_successor_die_with_full_buffers` | Writes survive both deaths | ported, to `scenarios.rs` | Same sizes and seed. There is no ring to fill first, so the burst runs for a fixed time, on layered clones. No takeover begins while the array is stopped, so with N = 2 the first peer is killed then |
| `mount.rs`: `a_thin_file_keeps_its_content_…` | Generated blocks take no space | ported | `a_disks_file_keeps_its_content_…`, for a file in a disk's folder |
| `mount.rs`: `flushing_a_redo_log_flushes_the_name_…` | A flushed log doesn't lose its name in a power cut | deleted | Nobody else makes an owner's files now. `folders::the_slow_mount_keeps_the_contract_and_what_it_has_answered` cuts the power after a create and a flush |
| `scenarios.rs`: all | Every byte is right, on the array too | kept | Clones are layered, and the check reads their folders. In `isolation` the culprit's folder hangs, where its volume did |
| `fleet`: `a_storm_on_three_machines_…`, `a_destroyed_machines_disks_…` | The check finds lost writes | ported | The image's content is put back through a host, since there is no volume to write it to |
| `file_back_end`: the two `…_is_applied_only_…` | A volume waits for a fence | kept | Renamed to `…_is_written_back_only_…` |
| `virtual_machines`: `a_vm_on_…`, `after_a_power_cut_…` | The guest's file system is clean on the array | ported | `e2fsck` gets the export, since a clone has no volume. The reopen may print its outcome |
| `package`: `the_program_reads_no_variable_…` | No hook for tests | kept | It searches the new crates |
| `nfs`: the five scenes of `crashes.rs` | A late write to a volume harms nothing, and the volume waits for a fence | ported | The relay holds only the writes to the home volume. It would otherwise stop the batch before them, which the new `a_layered_disk_fails_over_…` does |
| `nfs`: `the_export_fills_up` | On a full array reads and a delete work, and the drain then ends | ported | The deleted disk takes 512 MiB, where it took 8. Batches now leave room to the cleaner, and with 8 MiB freed the drain failed |
| `nfs`: `etcd_is_lost_and_then_the_owners_daemon` | No acknowledged write is lost | ported | The peer's rescue file brings the disk back, so it needs no reopen. The wording of `recover` is no longer matched |
| `interrupted_commands`: `disk reopen` with a damaged redo log, and of a linked clone | Damage is given up only once shown, and a second run finishes | ported | The damage is old files under a later head, for a plain disk and a layered clone |
| `interrupted_commands`: `disk restore` and `disk release` of a linked clone | As for every command | ported | The clone is layered. Halfway, its whole content may be in a draft that lacks the name yet, if `status` says so. The other `disk release` is now of a plain clone |
| `interrupted_commands`: `disk adopt --volume-only` | The same | ported | The volume comes back alone, since no redo log lies beside it |
| `interrupted_commands`: `upgrade`, `recover`, `fence` | The same | ported | A clone of 0.1.0 becomes a plain disk with no image. Attachments outlast a recovery, so the subject is detached before it is deleted. The fence comes once the host is missed, where it came once a ring was opened |
| `interrupted_commands`: all | A clean disk is whole on the array | ported | Its export is always compared. Its volume is too, unless it is listed with `needs_upkeep`, as after `evacuate`. The count of leftovers takes in folders and heads, but not segments. Nor witnesses, which are never removed, as it left out records before |
| `interrupted_commands`: `disk delete`, `disk release` | What is listed can be read | ported | A disk whose last head is on the array, and not yet in etcd, is listed until a host looks at it. It must be unlisted once a read has been refused |
| `scripts/time-failover` | None: it timed a failover with 100 MB to apply | deleted | `run storm-kill` and `run backlog-crash` |
