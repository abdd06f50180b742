# A reopen ignored what the living owner knew

- **Found by** a model, as tester array.
- **How it showed.** A folder went back under running hosts. The reopen spoke of a power cut, asked for no code, and gave flushed writes up.
- **Cause.** The survey compared the folder only with the last drain's position.
- **Fix.** A holder that surveys a disk first puts its own mark into etcd, so that both surveying hosts go by it. See [the decision](../what-has-counted.md).
- **Test.** `crates/lab/tests/regressions/going_back/reopen-ignores-living-owners-mark`.
- **Cost.** At most one write to etcd for each survey.
