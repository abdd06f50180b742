# A reopen erased the only copy of later writes from a volume

- **Found by** a model, as tester plain.
- **How it showed.** A plain disk's folder went back while its volume was whole. After the reopen no file had the later drained blocks.
- **Cause.** Only the folder's files were kept.
- **Fix.** The blocks that will be overwritten are first copied to a sparse `volume-*.raw` in `ID.given-up`, each at its own offset.
- **Test.** `crates/lab/tests/regressions/repairs/reopen-erases-only-copy-from-volume`.
- **Cost.** The room and the time for that copy. Not measured.
