# one-old-member-evicts-the-others

Found by a model, as the tester of a site's set-up.

**How it showed.** The first host's etcd data went back to when it was alone. The two sound members set their data aside and followed it.

**Cause.** A keeper believed any census with its cluster's id, and a member that is alone is a quorum by itself.

**Fix.** A voter takes a lone other voter's census for silence, unless that has the record that the host was forgotten (`plan::is_outdated`). Comparing revisions was rejected, since a change of members raises none, and the old member's can grow. Hosts without a seat, daemons and commands can still reach the old member until it is emptied.

**Test.** `crates/lab/tests/regressions/site/one-old-member-evicts-the-others`.

**Cost.** If one of two members is removed with `etcdctl` and not forgotten, it needs `blockpool etcd reset`.
