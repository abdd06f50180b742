# A reopen gave durable writes up without a word

- **Found by** a model, as tester array.
- **How it showed.** A folder went back during a power cut, behind three durable flushes. The reopen called that an ordinary power cut.
- **Cause.** Between drains, only the folder recorded what had counted.
- **Fix.** Each daemon keeps its disks' counted positions in one key of etcd, and reopens, checks and exports go by that. A folder that loses only the last 10 s before all its holders die still passes. See [the decision](../what-has-counted.md).
- **Test.** `crates/lab/tests/regressions/going_back/reopen-hides-lost-durable-writes`.
- **Cost.** One write to etcd for each busy host every 10 s: about 150 MB of history an hour at 4,000 disks, by calculation.
