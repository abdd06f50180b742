# A `recover` that was overtaken never ended

**Found** by a model, as tester flakes. It also made `a_run_that_was_killed_is_finished_even_if_etcd_is_lost_again` fail now and then.

**Cause.** Requests to the array wait for as long as the cluster's marker is missing. The winner had replaced that marker, and it never comes back.

**Fix.** If the array has a successor to a command's marker, the request fails. That holds for every command that a recovery overtakes.
A daemon's requests still wait, since a guest must get no error while its host leaves. A time limit on the one call that hung would have left all the others.

**Test.** The script `overtaken-recover-never-ends`.

**Cost.** None.
