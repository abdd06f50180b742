# Another client of a relay made the host forget the VM behind it

**How it shows.** A VM behind a relay is idle while its disk waits. `nbdinfo` asks for the disk's size through the same relay. After the reopen the old VM writes on the older disk.

**Found by** a tester of [the fix for relays](relayed-vm-outlives-reopen.md).

**Cause.** The tool's connection takes the place of the lost one in the relay's file, and its hang-up removes that file.

**Fix, for a relay that forks** (R28, `daemon/plain_names.rs`). In a parent's file no connection takes the place of a lost one.

**Test.** The known issues' script `probe-makes-relay-forgotten`. It and the other scripts with that relay now wait for the answer to the VM's write, and no longer stop at the first refusal.

**Cost.** Such a relay is remembered until it ends, even if its VM has come back and been shut down. Its file grows by a `+` for each connection that it loses.

## A relay that is a single process

**Cause.** It looks like a VM that reconnects and then hangs up.

**Fix** (R28). The rule for a parent now holds for every process that is neither an emulator nor [known to be no relay](second-program-closes-the-first.md). [Refusing the plain name to everyone](relayed-vm-outlives-reopen.md) had closed it too, and was undone.

**Test.** `probe-passes-for-the-vm`.

**Cost.** Any other long-lived program that has ever lost a connection to a disk needs the pinned name, or a restart, once that disk has been reopened or replaced.
