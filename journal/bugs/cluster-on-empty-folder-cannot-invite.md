# cluster-on-empty-folder-cannot-invite

**Found** by a model, as tester admin. The manual's new cluster "with an empty etcd and an empty folder" has no authority. `status` says OK, and the first `invite`, as for a dead host's replacement, blames the mount.

**Cause,** at 3bd29fad. Only `invite`, `join` and `ca enrol` looked for the vault.

**Fix.** On a host that `init` or `join` has set up, `array init` refuses to make a new cluster in an empty folder with no vault, and says to set the hosts up afresh.

**Test.** The script `cluster-on-empty-folder-cannot-invite`.

**Cost.** None.
