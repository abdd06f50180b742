# A log that nobody read froze the daemon

**How it showed.** With journald stopped, a stranger's refused calls filled the pipe. Reads of the array and new VMs then hung.

**Cause.** Each thread wrote its own lines to standard error, and blocked there.

**Fix** (R30). A thread of its own writes the log. Whoever logs waits up to 250 ms for the line to be out, so a daemon that exits or is killed has still said why. After one such wait has run out, nobody waits
for 10 s. Beyond 1,024 waiting lines the rest are dropped, and the next line says how many.

The message of a panic, or of an error that ends the daemon, goes straight to standard error, and kept the dead daemon from being restarted. An alarm now ends the process 10 s later.

**Tests.** `starting::a_daemon_whose_log_nobody_reads_goes_on_serving`, `starting::a_daemon_that_fails_ends_although_nobody_reads_its_log`, and the unit test in `log_writer.rs`.

**Cost.** One more thread, and a switch to it for each line. Lines can be lost.

**What is left.** The alarm after a panic has no test. The writer process still writes its rare messages straight to standard error.
