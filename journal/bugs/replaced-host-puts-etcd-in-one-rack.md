# replaced-host-puts-etcd-in-one-rack

**Found** by a model, as tester site. After a host is replaced in its own rack, etcd's seat goes to any spare host. One rack then holds the quorum, and `status` says OK.

**Cause,** at f518cb3a. `plan::next_step` in `crates/daemon/src/keeper/plan.rs` lets any known host apply. The census has no domains, and a seat never moves afterwards.
`find` in `crates/blockpool/src/commands/status/problems.rs` counts the members, and doesn't look at their domains.

**Fix.** The census has the voters' domains. A host whose domain has no voter takes a seat if another domain has two, and one of those is then removed ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `replaced-host-puts-etcd-in-one-rack`, and `a_seat_moves_only_from_a_crowded_domain_to_one_without_a_voter`.

**Cost.** One more read in each census. A seat that moves may cause an election.
