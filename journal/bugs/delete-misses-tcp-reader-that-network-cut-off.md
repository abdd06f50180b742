# A delete missed a reader over TCP that the network had cut off

- **Found by** a model that tested the recent fixes.
- **How it showed.** A firewall reset an idle VM's read-only connection, or its host rebooted. `disk delete` then went through with no `--force`.
- **Cause.** Every hang-up of a reader counted as its end, and the durable copy of its note said that it had hung up.
- **Fix.** A reset or a time-out of an idle connection counts as a cut. A tool that ends says goodbye, or its kernel closes the connection in order, and it leaves nothing behind. The durable copy says which of these has happened.
- **Test.** `crates/lab/tests/regressions/readers/delete-misses-tcp-reader-that-network-cut-off`.
- **Cost.** A tool that is killed with replies unread resets its connection too. The delete then needs `disk detach NAME --readers` or `--force`, as it does after a reboot under a reader.
- **Left.** A relay that closes an idle connection in order looks like a tool that was killed. Counting those would refuse a delete after every killed tool.
