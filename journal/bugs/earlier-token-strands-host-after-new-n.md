# earlier-token-strands-host-after-new-n

**Found** by a model, as tester admin. A machine that has tried a token from before a change of N can't join with a new token either. `join` only says to run it again.

**Cause,** at 3bd29fad. `join` took N from the invitation.

**Fix.** It takes N from etcd.

**Test.** The script `earlier-token-strands-host-after-new-n`.

**Cost.** None.
