# The tests of clients and of the daemon, across the switch to the new store

None was deleted. Those that are not named here are unchanged, except that comments cite A4 in place of R10, and have lost their figures from the old core.

## Scripts of `known_issues/clients.rs`

| Script | Promise | | What changed |
|---|---|---|---|
| `abandoned-reads-outgrow-memory`, `abandoned-merges-outgrow-memory`, `forwarded-reads-outgrow-memory` | P55 | ported | The redo log hung. Now the load runs twice: while the folder hangs, and while the volume does too |
| `forwarded-reads-add-up` | P55 | ported | Each disk's folder and volume hang, in place of its redo log |
| `hung-disks-outgrow-memory` | P55 | ported, now `Fixed` | The same |
| `handed-bookmark-outgrows-memory` | P55 | ported | It no longer checks its scene by `dirty_bytes`, which leaves logged trims out. It waits for the new guest's write, where it waited for a line of the log |
| `abandoned-reads-stop-cached-reads` | P45 | ported | The guest first writes the block that is to be cached. The redo log cached an adopted block at its first read. **The new store doesn't until it has a fingerprint**, and the script as it was fails. `adopted-block-is-not-cached` keeps that trigger, and is expected to fail |
| `host-starts-on-full-ext4` | P28 | ported | The write and the session must still succeed on the full file system. The drain follows the removal of the filler, since a batch needs room and a ring had its own |
| `daemon-ends-on-lost-request` | R27 | ported | A call is posted and lost, in place of a request to end. It waits 3 s for the daemon to see it, where it waited for a line of the log |
| `abandoned-reads-stop-image-reads`, `small-host-applies-before-serving`, `rewritten-content-loses-its-copy`, `destination-never-starts` | P38, P45 | kept, now `Fixed` | They pass as they were |
| `no-hole-is-ignored`, `speaking-flood-drops-callers` | | kept | Still `Open` |
| `many-clones-outgrow-memory` | P55 | new | |

## End to end

| Test | Promise | | What changed |
|---|---|---|---|
| `departures::dirty_disk`, which most of that file's tests use | | ported | It drains before its last write, so that the head names host 0 as the volume's writer and its death needs a fence |
| `a_host_with_the_only_copy_of_a_log_serves_its_guests_…` | P43 | ported | The folder is away, in place of the volume, which no takeover needs now. A metric shows that the takeover was tried |
| `a_takeover_that_is_stuck_with_no_writes_…` | P43 | ported | The same |
| `what_a_power_cut_would_lose_of_a_waiting_disk_…` | P52 | ported | The disk waits for its folder, since none waits for a fence. The same figures are demanded |
| `a_host_that_a_guest_keeps_saves_the_writes_of_a_dead_owner` | P43 | ported | The guest writes after the incoming attach too. It waits for a rescue file, by its metric |
| `a_site_is_shut_down_beside_a_dead_host_…` | P43 | ported | It no longer waits for the state `dirty`: the disk may be closed before the fence |
| `a_host_leaves_although_its_disk_cannot_be_written_back_…` | P43 | kept | Renamed |
| `a_disk_that_a_leaving_host_could_only_log_is_written_back_unasked` | D6 | ported | Renamed. It repeats `fence` until the dead host's lease has ended, and waits for the volume's content, since `clean` only means closed |
| `cells::a_large_cluster_splits_…` | | ported | It starts as many hosts as it takes for one to be alone in its cell. The epoch must stay as it was after a drain, where it had to be 1. The check of `IsMember` went with that operation; the reads before and after the owner's death cover it |
| `cells::an_owner_and_a_peer_that_answer_…` | | ported | It compares the epoch after a drain, in place of etcd's record |
| `long_reads::a_long_read_that_the_array_fails_…` | | ported | The disk is created and written, and the hosts restarted, where it was adopted. An adopted volume's blocks are not served from the cache until they have fingerprints |
| `monitoring::metrics_say_where_reads_were_served_from` | | ported | A layered clone doesn't read its image when it is made, so nothing is subtracted for that |
| `monitoring::metrics_follow_dirty_data_to_the_array` | P52 | ported | The two gauges now count 128 bytes for each entry too. `unlogged_bytes` must be exact |
| `monitoring::the_alerts_and_the_dashboard_…` | | ported | A metric's new name |
| `a_disk_whose_holders_have_all_left_…`, `strangers_who_speak_from_the_operators_own_machine_…`, `a_cache_that_is_larger_than_the_machine_…`, `a_second_daemon_keeps_off_a_hosts_socket_…` | D6, R30, D9 | new | |
