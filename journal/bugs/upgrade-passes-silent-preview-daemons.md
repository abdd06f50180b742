# upgrade-passes-silent-preview-daemons

**Found** by a model, as tester newtools. `blockpool upgrade` succeeds while daemons of the preview are paused for some seconds. They go on writing to the upgraded array, don't become members again, and the owner doesn't stop while its VM is connected.

**Cause.** crates/blockpool/src/commands/upgrade/preview.rs goes only by etcd's members, and itself waits for their leases to end. It looks at the daemons that are signed in on the array only with `--without-etcd`.

**Open.** The script of this name shows it.
