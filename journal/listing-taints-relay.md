# Listing the exports through a relay got its new VMs refused

**How it showed.** `qemu-nbd --list` ran through a relay that forks. A disk was then deleted and made again, and new VMs behind the relay were refused its plain name.

**Found by** a tester of [the fix that caused it](relayed-vm-outlives-reopen.md).

**Cause.** A client that only asks about an export was written down too, and then counted as one that had lost its connection.

**Fix** (R28, `daemon/plain_names.rs`). A binding that never becomes a connection takes back what it has added to the process's file, and no more.

**Tests.** The known issues' script `listing-taints-relay`, and `a_listing_neither_marks_a_process_nor_clears_it`.

**Cost.** None.
