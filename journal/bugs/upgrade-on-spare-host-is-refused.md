# upgrade-on-spare-host-is-refused

**Found** by a model, as tester newsite. On a site of the preview, `blockpool upgrade` works only on the three hosts that have a member of etcd. Elsewhere it blames the members' certificates, while all VMs are paused.

**Cause,** in an earlier fix. The preview's hosts have no list of their own, and the array's records were read only after its marker, which is refused until the upgrade.

**Fix.** The records belong to no cluster, and are read whatever the marker is.

**Test.** The script `upgrade-on-spare-host-is-refused` needs the preview's programs. CI has `the_records_are_read_under_the_previews_marker`.

**Cost.** None.
