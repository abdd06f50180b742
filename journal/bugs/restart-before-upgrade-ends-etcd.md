# restart-before-upgrade-ends-etcd

**Found** by a model, as tester newsite. A site of the preview gets the new package, and its hosts reboot before `blockpool upgrade`. etcd never forms again, and the upgrade, which needs etcd, can't be run.

**Cause,** in an earlier fix. The preview's hosts have no list of their own, and the array's records were read only after its marker, which is refused until the upgrade.

**Fix.** The records belong to no cluster, and are read whatever the marker is.

**Test.** The script `restart-before-upgrade-ends-etcd` needs the preview's programs. CI has `the_records_are_read_under_the_previews_marker`.

**Cost.** None.
