# lost-rack-in-backlog-stops-the-others

Found by a model that tested the overload.

**How it showed.** After the loss of one of two racks amid a backlog, attaches took a minute, the other rack's light guests hung for 47 s, and logs were copied again and again.

**Cause.** Copies filled the hosts to their ceiling. A peer kept each copy that hadn't fitted, and each retry added another.

**Fix, in part.** A copy leaves an eighth of its size free, which light writers live on. A peer drops a copy as soon as it refuses a part of it, since no head can name that (S8). The taker then rests for 10 s unless its peers report room.
A test in virtual time showed one more cause: during each retry a sealed log and its copy both counted as the host's own, which stopped the light writers for seconds.

Light guests now wait 2 s. **The slowest attach is still open:** it took 47 s, with a median of 3. Making rescues awaited work left it at 45 s, and was undone. An untested guess is that heavy writers take back the room that the waiting log needs.
Asking for room before the first copy was rejected: peers tell only of their room for writers, so logs that fit would go through the array.

**Test.** `backlogs::two_hosts_that_take_over_more_than_they_can_hold_…` in `crates/disk/tests/hosts`.

**Cost.** A log that would only just have fitted is rescued instead. Its guest waits for that.
