# A restore from the array itself forgot a drain

- **Found by** a model, as tester tools.
- **How it showed.** A folder had lost drained batches. `disk restore --from` on the cluster's own array succeeded without `--allow-older`.
- **Cause.** It asked etcd only whether the head was old.
- **Fix.** If `--from` is the cluster's array, the folder is opened with etcd's witness, as without `--from`.
- **Test.** `crates/lab/tests/regressions/going_back/restore-from-array-forgets-drain`.
- **Cost.** Two reads of etcd.
