# delete-in-drill-drops-live-writes

**Found** by a model, as a tester. A site with its own etcd recovers a copy of its array on other hosts, as a drill, with certificates from the same authority. `disk delete --force` there makes the real hosts drop the real disk's unlogged writes and stop serving it. The real drain succeeds, and the real `status` advises finishing the delete.

That breaks P2 and P3, with no crash. In the script the real VM has ended. If a host of the drill has the name of a running VM's host, the delete goes ahead too, and that guest hangs.

**Cause.** `recover` enters the daemons that the copy lists, with their real addresses. `stop_holders` hands them the last head with `Command::Learn`, although they are abandoned. No request to a host names its cluster, and the host believes that head without looking at its own array.

**Fix.** A host's status names its cluster, and a delete hands the last head only to hosts of its own. No other command gives a host a head to believe.

**Test.** The script of this name, which failed before.

**Cost.** One more question to each holder of a disk that is deleted while it is open. Hosts that a real recovery has abandoned are not told either. They stop once they read the array's new marker.
