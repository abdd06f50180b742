# A dead owner's writes can stay unlogged for 15 s

**Found** by a model, as tester ledger. etcd is down, and the owner dies just before it would log a write. A power cut 11.5 s after that write lost it, against P35's 10 s.

**Cause.** Two delays add up. The owner waits up to 5 s before it logs. Without etcd nobody can take over, and the peer rescues only after 10 s of silence.

**Open.** Nothing has been built. Rescuing by the write's age would seal a merely paused owner after about 3 s, and P44 promises to wait out 10.
Two ways remain: a rescue that doesn't seal, or logging at once while etcd is down.

**Tests.** The script of this name, and `a_write_is_on_the_array_in_ten_seconds_…` in virtual time.
