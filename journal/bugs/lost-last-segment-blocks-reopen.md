# A lost last segment blocked every reopen

- **Found by** a model, as tester array.
- **How it showed.** The newest segment was lost. Each reopen failed, and advised a reopen.
- **Cause.** The search opened the checkpoint from its header's own file, and then failed to flush the missing segment.
- **Fix.** A proven position's missing segment needs no flush.
- **Test.** `crates/lab/tests/regressions/lone_bugs/lost-last-segment-blocks-reopen`.
- **Cost.** None.
