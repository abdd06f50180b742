# A quiet reopen left a plain disk damaged

- **Found by** a model, as tester plain.
- **How it showed.** After a power cut a plain disk's folder was older than its volume. The reopen showed no damage, yet drained blocks were unreadable.
- **Cause.** Nothing outside the folder knew how far it had come, so the volume was not compared.
- **Fix.** That of [reopen-hides-lost-durable-writes](reopen-hides-lost-durable-writes.md), with the same window of 10 s.
- **Test.** `crates/lab/tests/regressions/going_back/quiet-reopen-leaves-plain-disk-damaged`.
- **Cost.** Nothing more.
