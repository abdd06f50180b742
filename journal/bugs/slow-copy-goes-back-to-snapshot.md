# A slow copy was restored as of an old snapshot

- **Found by** a model, as tester tools.
- **How it showed.** A file-by-file copy of a busy disk restored without an error, as it was just after its snapshot.
- **Cause.** All files that show how far an epoch has come are replaced constantly, so the copy had none of them.
- **Fix.** An epoch's first record is followed by an empty `.epoch` file, which stays. A folder with that file and no record needs `--allow-older`. See [the decision](../what-has-counted.md).
- **Test.** `crates/lab/tests/regressions/going_back/slow-copy-goes-back-to-snapshot`.
- **Cost.** One create and one delete for each epoch that writes. Most slow copies of a busy disk now need `--allow-older`.
