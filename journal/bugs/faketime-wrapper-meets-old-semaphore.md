# A test failed when `faketime` met an old semaphore

**Found** by CI, and traced by a model as tester flakes. `unset_clock_prunes_tombstone` failed now and then with "faketime: sem_open: File exists".

**Cause.** A process with libfaketime preloaded leaves a semaphore in /dev/shm if it is killed, named after its pid. Two tests kill such daemons.
The `faketime` command fails if it later gets that pid. The library alone does not.

**Fix.** No test runs the command. `unset-clock-prunes-tombstone` and `a_host_whose_clock_says_1970_starts_and_serves` preload the library, and first check that `date` shows the wrong day,
since a missing library only warns. The product is unchanged. The killed daemons still leave two small files each until a reboot, which nothing reads now.
