# orderly-stop-warns-of-writer-now-and-then

**Found** by CI, once, on a crowded machine.

**How it shows.** A daemon that was stopped in order logged that its writer had died.

**Cause.** Inferred from the code, and not reproduced. The daemon takes the writer for ended once its first thread is a zombie. The exit status comes only when the other threads have gone too, and no status counted as a death.

**Fix.** While the first thread shows an exit code of 0, the daemon waits up to 1 s for the status. That code alone proves nothing, since the kernel hides it from those who may not trace the process.

**Test.** `operating/orderly-stop-warns-of-writer` is the script that failed. It meets this moment only by chance.
