# A reopen missed a rotten block that awaited write-back

- **Found by** a model, as tester caveats.
- **How it showed.** A plain disk's drain failed, and advised a reopen. That showed no damage.
- **Cause.** The quick test read only the batches since the last checkpoint.
- **Fix.** For a plain disk it reads all blocks that await write-back. The reopen then says that they stay unreadable until they are written again.
- **Test.** `crates/lab/tests/regressions/repairs/advised-reopen-shows-no-damage`.
- **Cost.** A reopen of a plain disk reads its backlog. Not measured.
