# An export from the array itself passed an old folder

- **Found by** a model, as tester caveats.
- **How it showed.** `disk export --from` on the cluster's own array silently lacked drained writes.
- **Cause.** It never asked etcd.
- **Fix.** Export and check use etcd's witness if this machine's configuration names that folder. Without an answer they go on, and say so.
- **Test.** `crates/lab/tests/regressions/going_back/export-from-array-passes-old-folder`.
- **Cost.** Up to 3 s more while etcd is silent.
