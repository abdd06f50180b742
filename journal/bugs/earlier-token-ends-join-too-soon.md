# earlier-token-ends-join-too-soon

**Found** by a model, as tester site. With a token from before `forget`, `join` may succeed and say that etcd has three members, although the new host has no seat.

**Cause,** at f518cb3a. `wait_for_seat` in `crates/blockpool/src/setup/services.rs` counts the entries of `endpoints.json`. Until the keeper's first census those are the invitation's. That census takes 0.8 s if it calls the dead host first, and the daemon starts sooner.

**Fix.** `join` asks etcd for its voters, and no longer counts a file.

**Test.** The script `earlier-token-ends-join-too-soon`.

**Cost.** None.
