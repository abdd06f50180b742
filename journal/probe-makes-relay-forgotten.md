# Another client of a relay made the host forget the VM behind it (partly open)

**How it shows.** A VM behind a relay is idle while its disk waits. `nbdinfo` asks for the disk's size through the same relay. After the reopen the old VM writes on the older disk.

**Found by** a tester of [the fix for relays](relayed-vm-outlives-reopen.md).

**Cause.** The tool's connection takes the place of the lost one in the relay's file, and its hang-up removes that file.

**Fix, for a relay that forks** (R28, `daemon/plain_names.rs`). In a parent's file no connection takes the place of a lost one.

**Test.** The known issues' script `probe-makes-relay-forgotten`. It and the other scripts with that relay now wait for the answer to the VM's write, and no longer stop at the first refusal.

**Cost.** Such a relay is remembered until it ends, even if its VM has come back and been shut down. Its file grows by a `+` for each connection that it loses.

**What is left.** A relay that is a single process looks like a VM that reconnects and then hangs up. `probe-passes-for-the-vm` shows that. The same rule for every process would close it, and would refuse any long-lived program that has ever lost a connection. That has not been tried by itself. [Refusing the plain name to everyone](relayed-vm-outlives-reopen.md) closed it, and was undone.
