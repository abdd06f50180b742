# The simulator's etcd panicked at a swap of an unknown disk

**How it showed.** The fuzz target `host_messages` failed in CI once new fields had changed what its script does to messages. Found by that run.

**Cause.** A damaged message had a host swap the record of a disk that doesn't exist. The simulator looked that record up, to tell its checker what it had been, and panicked. No host did.

**Fix.** Where messages are tampered with, such a swap is answered with `Missing`, as etcd would. In every other run it still panics. The seeds and the script are as they were.

**Cost.** None.

**Test.** `host_messages` in `fuzz/tests/mutations.rs`.
