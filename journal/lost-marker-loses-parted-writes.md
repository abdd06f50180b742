# With the marker lost, `recover` deleted parting logs that it had not merged

**How it showed.** While etcd is down a host can't log, here because its writer process has died. The site is shut down in order, so the daemons save those writes on the array and sign out. etcd and
`.blockpool/marker` are then lost. The operator runs `array init`, `recover` and the reopen, as the guide says. `recover` succeeds without `--abandon-hosts`, and deletes both saved files. The acknowledged and flushed writes are gone, without a word.
With the marker in place none is lost. A review suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P14, P48 and P15.

**Cause.** `put_lost_marker_back` knows a cluster only by a daemon that is signed in. With none, `array init` writes a marker with a new identity, although it then finds manifests and fails. `recover` merges only that cluster's files, and
`remove_hosts_files` removes those of every other. By reading, the old cluster's notices of deletes are missed in the same way.

**Fix.** With no daemon signed in, `array init` puts back the marker of the cluster whose daemons have announced files, or else of the one that has posted deletes. It passes over a cluster whose marker has been
replaced (`Array::has_successor`). A request to end would not show that: it comes before the merge, so the files of an interrupted `recover` were lost in the same way.

Keeping the files of unknown clusters instead was rejected. They would never be merged, or else much later, over newer writes.

**Cost.** If several clusters fit, `array init` refuses and says which notices to remove. An emptied array that still has such notices needs `--take-over`.

**Tests.** `regressions/without_etcd/lost-marker-loses-parted-writes` and `lost-marker-amid-recover`. None has the deletes.
