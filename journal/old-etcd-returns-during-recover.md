# Writes were lost if the old etcd came back while `recover` was paused

**How it showed.** `recover` was paused between its last look at the answers and its request to end. The old etcd came back, a guest wrote, and that etcd went again. The daemons ended with the write, and the command could only say so.

**Cause.** A daemon that saw the request to end relied on its earlier file, which it had removed when it went back to work.

**Fix.** Such a daemon saves its logs again, and only then withdraws its answer that it has etcd. It doesn't end before that, unless the marker is replaced. Every run waits for those answers to go before it merges.
After 20 s without progress it refuses, and `--abandon-hosts` gives those writes up.

**Tests.** `a_run_that_was_paused_after_its_last_check_loses_no_write`, which replaces the test that expected the loss, and `a_daemon_that_went_back_to_work_and_has_died_is_given_up_only_by_the_operators_word`.

**Cost.** Two more listings in each recovery. The model in `recovery_model/succession.rs` doesn't have the second saving.
