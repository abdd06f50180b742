# refused-twin-takes-etcds-seat

**Found** by a model, as tester site. If two machines with one host name join at once, the refused one still becomes a voter in etcd, and no command removes it alone.

**Cause,** at f518cb3a. `ensure_is_new` in `crates/blockpool/src/setup/join.rs` only reads, and claims nothing. `Quorum::census` sets `is_host_known` by the name alone, so the twin's keeper takes the other's entry for its own. `remove_member_of` goes by name too.

**Fix.** `join` reserves its name in etcd before it writes anything on the machine, so the twin is refused with no key and no service. A keeper also ignores an entry of its name whose address is another machine's.

**Test.** The script `refused-twin-takes-etcds-seat`.

**Cost.** After a `join` is killed, a machine with another address must wait up to a minute for that name.
