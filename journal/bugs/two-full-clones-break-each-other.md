# two-full-clones-break-each-other

Found by a model, as tester managers.

**How it showed.** Two Proxmox tasks that copy one stopped VM's volume at once share one token. A copy then fails with "Operation not permitted".

**Cause.** Both tasks shared a token that allowed one connection, and the first to finish detached it.

**Fix.** A stopped VM's volume is attached for several connections, and a deactivation leaves a token that a process holds. A copy that has yet to connect when the other deactivates still fails at its start.

**Test.** [The script](../../crates/lab/tests/regressions/in_use/two-full-clones-break-each-other).

**Cost.** None known.
