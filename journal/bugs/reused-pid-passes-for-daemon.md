# reused-pid-passes-for-daemon

**Found by** two full runs of the tests. In each, one script failed to set its scene after 74 s: recovered-backup-hides-daemons-files, and then lost-marker-amid-recover. About 200 runs outside CI didn't show it.

**Cause,** inferred. Both wait up to 60 s for a daemon that was killed 13 s earlier. `is_ended` in lab.sh went by its pid alone, and pids come round quickly during a full run. A daemon that hangs as it leaves was the first guess, and is not ruled out.

**Review.** Another fixer played that scene over 300 times under load, and every daemon ended in time. Reading a daemon's way out showed no unbounded wait once its logs are on the array.
During a full run the machine used up to 2,400 of its 32,768 pids a second, so they can just come round in 13 s.
A script that gives up now reports its line and the hosts' logs, which would tell the two causes apart.

**Fix.** `is_ended` also compares the start time.

**Test.** None in CI. By hand, it told a running daemon, a dead one and a stranger with that pid apart.

**Cost.** None for the product.
