# previews-array-cannot-go-to-new-machines

**Found** by a model, as tester newsite. Only the array of a preview's site is left, or a backup from before the upgrade. `init --recover` demands `blockpool upgrade`, which can't run on a machine that is not set up.

**Cause.** `set_up` in `setup/init.rs` reads the marker before it writes anything, and `upgrade::preview::upgrade` connects to etcd first.

**Open.** The script of this name shows it.
