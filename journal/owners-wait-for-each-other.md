# Owners that could not log waited for each other

**How it showed.** In the second turn of the check's `shutdown_amid_moves`, two hosts with no client neither saved their logs nor ended in 20 s, and a third took 17 s. After the power cut two disks waited for a reopen.

**Cause.** Without etcd, a peer stayed until a mirror's owner had logged everything or fallen silent. An owner whose takeover lacks its last swap can't log, and its heartbeats go on until it ends. So each host
in a chain of such owners began its 5 s only after the one before had ended, and those in a circle never did.

**Fix** (R29). A leaving host that has no client and no batch on its way tells its peers so, while etcd doesn't answer. It will acknowledge nothing more, so they save their mirrors without waiting for it.
Those mirrors don't count as finished: a peer that can't save still stays.

**Test.** `hosts_end_that_were_exchanging_disks_as_etcd_stopped`, in `crates/log/tests/corners/shutdown.rs`: two or three hosts pass their disks round, etcd stops at each of 24 calls, and all must end within 8 s.

**Cost.** One more kind of message, `Deserted`.
