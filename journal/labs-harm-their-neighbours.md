# Tests that ran side by side harmed each other

**How it showed.** Labs failed to start with "Address already in use", always at host-0's port. Once, `blockpool fence` failed for three minutes in
`a_container_that_starts_again_with_a_new_boot_id_has_not_rebooted`, with nothing in any log.

**Cause.** A lab's claim on its ports ends with its last process. A script that cut the power and killed etcd so lost its ports to the next lab, and then started host-0 again.

Scripts also killed all their guests at the end, by pid, also those that had ended long before. With a `pid_max` of 32768, pids come round within a minute or two
under load, and that of any thread will do to kill a process. Killing the lab's array gives just the logs of the container's test. That this is what happened there is not proven.

**Fix.** `lab.sh` joins the lab's claim, and kills only its own children. A test that fails says which of its lab's processes are not running, and the array says why a mount has ended.

Besides, tests copied the array's folder with `cp -a` while hosts ran, which fails if one of them removes a notice meanwhile. They now copy again. That was found by reading.

**Test.** `regressions/lone_bugs/script-harms-its-neighbours`, which fails without either change to `lab.sh`.

**Cost.** None to the product. A script keeps its ports until it ends, and a test may copy the array more than once.
