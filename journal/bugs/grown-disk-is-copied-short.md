# grown-disk-is-copied-short

Found by a model, as tester clients.

**How it showed.** A backup began while etcd was down, on a host that had last seen the disk before it grew. It succeeded with the old size.

**Cause.** A handshake that gets no description within 500 ms offers a remembered size, and nothing checked that.

**Fix.** Such a connection gets no answer until the description is known, and only failures if the size differs (D16). It isn't closed, since QEMU would connect again and go on.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_client_that_was_told_a_guessed_size_is_served_only_if_that_is_right` in crates/disk/tests/hosts.

**Cost.** That backup fails, and must be run again. Such a connection's writes wait for the description. This is not measured.
