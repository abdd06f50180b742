# slow-etcd-of-three-counts-as-dead

**Found** by a model that tested the network.

**How it showed.** With three members whose answers came 1.5 s late, no host stayed a member, and a guest whose peer had died hung. With one such member it went on.

**Cause.** With a spare endpoint, a request was given up after 0.8 s, and a renewal after 0.7 s. Each time the connection went too, so the next try also paid for a handshake.

**Fix.** The next member is asked as well, and the first answer counts. Connections are kept, and the wait follows the last two answers. The guest now goes on after 3 s. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** A process may keep a connection to each member. The first requests to a slow etcd are sent twice.

**Test.** The tests in `cluster/src/etcd/endpoints.rs`, and the script of this name.
