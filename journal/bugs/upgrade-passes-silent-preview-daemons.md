# upgrade-passes-silent-preview-daemons

**Found** by a model, as tester newtools. `blockpool upgrade` succeeds while daemons of the preview are paused for some seconds. They go on writing to the upgraded array, don't become members again, and the owner doesn't stop while its VM is connected.

**Cause.** crates/blockpool/src/commands/upgrade/preview.rs goes only by etcd's members, and itself waits for their leases to end. It looks at the daemons that are signed in on the array only with `--without-etcd`.

**Fix.** It refuses in both cases while a daemon is signed in on the array.

**Cost.** The operator must remove the notice of a host that has crashed for good. The refusal names the file.

**Test.** The script of this name, and `daemons_that_are_signed_in_stop_the_upgrade_although_they_are_no_members`.
