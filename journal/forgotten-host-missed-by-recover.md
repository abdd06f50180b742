# `recover` didn't wait for a host that had been forgotten

**How it showed.** Hung hosts were forgotten, and joined again by themselves. Later they were cut off from the array when etcd was lost. `recover` said that every daemon had logged all its writes, and
theirs were lost.

**Cause.** `forget` signs a host out on the array, and a daemon signed in only once.

**Fix.** A daemon looks every 2 s whether it is signed in, until it leaves. A host that has been unable to write to the array since it started was missed in the same way, although it
is a peer like any other. So each daemon also signs in, once, every member of its cell that hasn't.

**Tests.** `a_host_that_was_forgotten_and_has_joined_again_is_waited_for` and `a_host_that_could_never_sign_in_is_waited_for`.

**Cost.** Each daemon lists one more folder every 2 s.

**What is left.** A silent host isn't counted if no daemon of its cell has been able to write to the array since it joined. Those are silent too, or sign it in within 4 s of the array's return.
