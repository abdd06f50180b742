# revoked-key-passes-for-etcd

**Found** by a model, as tester caveats. Calls to etcd don't check the server against the revocations. A forgotten machine at its old address answers commands, which believe its old data.

**Cause,** at f518cb3a. `Endpoints::new` in crates/cluster/src/etcd/endpoints.rs gives the client only the authority's certificate. The list is used for callers, and for links between hosts.

**Open,** and untried. The script of this name shows it.
