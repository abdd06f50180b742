# Hosts rescued their writes into an old folder, and ended

- **Found by** a model, as tester array.
- **How it showed.** A folder went back, and the hosts were stopped in order to put it right. The right folder replaced their rescue files.
- **Cause.** A rescue counted as done wherever it had been written.
- **Fix.** If the folder lacks the log's mark or has an older head, the rescue is also linked into `ID.given-up`. A takeover that finds no rescue copies it back from there. That doesn't outlast a replacement of the whole array. See [the decision](../repair-keeps-the-last-copy.md).
- **Test.** `crates/lab/tests/regressions/going_back/rescue-into-old-folder-loses-writes`.
- **Cost.** Two more requests for each rescue, and a listing for each takeover that finds no holder and no rescue.
