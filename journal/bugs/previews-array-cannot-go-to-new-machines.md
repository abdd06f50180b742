# previews-array-cannot-go-to-new-machines

**Found** by a model, as tester newsite. Only the array of a preview's site is left, or a backup from before the upgrade. `init --recover` demands `blockpool upgrade`, which can't run on a machine that is not set up.

**Cause.** `set_up` in `setup/init.rs` reads the marker before it writes anything, and `upgrade::preview::upgrade` connects to etcd first.

**Fix.** On a machine without certificates, `upgrade --without-etcd` asks no etcd, and a plain `upgrade` names that option. It still refuses while the array lists a daemon.

**Test.** The script of this name.

**Cost.** None.
