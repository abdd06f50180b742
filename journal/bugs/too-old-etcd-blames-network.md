# too-old-etcd-blames-network

**Found** by a model, as tester reports. On a host whose distribution has etcd 3.3, `init` waits 90 seconds and then blames the network. No page or check says that this etcd is too old.

**Cause,** at f518cb3a. `command` in crates/daemon/src/keeper/member.rs uses flags of 3.4, and the keeper needs its learners too. Nothing checks the version, and packaging/debian/control takes any `etcd-server`.
`run_member` restarts an etcd that has ended without noting why. `wait_for_seat` in crates/blockpool/src/setup/services.rs has one text for every failure.

**Fix.** `init` and `join` check etcd's version before they write anything. The manual and the package name 3.4.

**Test.** The script `too-old-etcd-blames-network` downloads the real 3.3, so CI has a stand-in for it in `init_and_join_refuse_mistakes_and_are_finished_after_a_kill_at_any_step`.

**Cost.** None.
