# hung-etcd-member-passes-for-healthy

**Found** by a model, as tester site. A member of etcd whose host's own disk hangs answers no read, yet `status` says OK. Taking any other member out then stops etcd.

**Cause,** at f518cb3a. `Endpoints::silent` in `crates/cluster/src/etcd/endpoints.rs` asks each member for its status, and is content if it names a leader. etcd answers that from memory.

**Fix.** `status` asks each member for a linearizable read, which it can answer only once it has applied the log.

**Test.** The script `hung-etcd-member-passes-for-healthy`.

**Cost.** None.
