# A suspended reopen gives up a later log, whose holders are only paused

**How it showed.** After a power cut a reopen is suspended, as by Ctrl-Z, before the hosts have started. They start, a second reopen succeeds, and a guest writes. The owner and its peer are then paused, and the first reopen goes on. It reopens the disk again,
under its connected guest, and succeeds. The write that both hosts still held is lost. A new reopen at that moment refuses, and loses nothing. Found by a tester of the operator's tools.

**Promise.** P32, and R28: a run gives up only what the disk was waiting for when it began.

**Cause.** When its swap fails, `accept_loss` assesses the new record with a fresh survey but the old roll call. That doesn't know the new incarnations, so `ensure_gone` and `ensure_no_guest` pass. The loss is `Memory` both times, so `ensure_covers` takes it for the same one.

**Fix.** A run gives up hosts' memory only if the record's writer is the one that it first saw. Every takeover that ends changes that.

**Cost.** None.

**Test.** `regressions/operating/late-reopen-drops-paused-log`.
