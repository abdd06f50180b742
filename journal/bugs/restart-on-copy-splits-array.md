# A daemon that started on a copy split the site

- **Found by** a model, as tester caveats.
- **How it showed.** One daemon was restarted on a copy while the others ran. Both folders were used, and flushed writes were lost.
- **Cause.** The starting daemon asked no running host, and running hosts never read the latest visit again.
- **Fix.** The same trial file as for a new mount. Running hosts also read the latest visit every 10 s, and stop using a directory that lacks it. See [the decision](../telling-a-copy-from-the-array.md).
- **Test.** `crates/lab/tests/regressions/going_back/restart-on-copy-splits-array`.
- **Cost.** One read of etcd for each host every 10 s. A start takes up to 2 s longer if all other members are silent.
