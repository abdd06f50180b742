# A running host logged into a copy of the array

- **Found by** a model, as tester array.
- **How it showed.** One host's mount came to lead to a copy. It answered durable flushes and drains from there, and those writes were lost.
- **Cause.** Every copy made since the last start of a daemon has the latest visit, and passed.
- **Fix.** A host makes a trial file in a directory that is new to it, and refuses that if a running host doesn't see the file. See [the decision](../telling-a-copy-from-the-array.md).
- **Test.** `crates/lab/tests/regressions/going_back/host-logs-into-copy-of-array`.
- **Cost.** A new mount is used up to 2 s later if etcd or all other hosts are silent.
