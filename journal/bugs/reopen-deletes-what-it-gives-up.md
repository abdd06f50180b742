# A reopen kept nothing of what it gave up

- **Found by** a model, as tester array.
- **How it showed.** The array lost a head's last renames and its last segment. The reopen went back behind sound segments, which were later deleted.
- **Cause.** The list of files to keep came from the search under the old head, which had found nothing lost.
- **Fix.** Whenever the head has gone back, all files are kept.
- **Test.** `crates/lab/tests/regressions/repairs/reopen-deletes-what-it-gives-up`.
- **Cost.** More room in `ID.given-up`, until the operator empties it.
