# replaced-host-puts-etcd-in-one-rack

**Found** by a model, as tester site. After a host is replaced in its own rack, etcd's seat goes to any spare host. One rack then holds the quorum, and `status` says OK.

**Cause,** at f518cb3a. `plan::next_step` in `crates/daemon/src/keeper/plan.rs` lets any known host apply. The census has no domains, and a seat never moves afterwards.
`find` in `crates/blockpool/src/commands/status/problems.rs` counts the members, and doesn't look at their domains.

**Open,** and untried. The script of this name shows it.
