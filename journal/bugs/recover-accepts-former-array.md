# `recover` accepted an old copy of the array

- **Found by** a model, as tester caveats.
- **How it showed.** With etcd lost and an old copy mounted, `recover` succeeded and guests read old data.
- **Cause.** Only etcd remembered anything that tells a copy apart.
- **Fix.** A host that `init` or `join` has set up leaves a trace on the array and on its own disk. `recover` refuses an array without it, unless given `--allow-older`. A site with its own etcd has no such folder, and is not covered. See [the decision](../telling-a-copy-from-the-array.md).
- **Test.** `crates/lab/tests/regressions/going_back/recover-accepts-former-array`.
- **Cost.** About four ops a minute for each host. A rollback on purpose needs the option.
