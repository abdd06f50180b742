# revoked-key-passes-for-etcd

**Found** by a model, as tester caveats. Calls to etcd don't check the server against the revocations. A forgotten machine at its old address answers commands, which believe its old data.

**Cause,** at f518cb3a. `Endpoints::new` in crates/cluster/src/etcd/endpoints.rs gives the client only the authority's certificate. The list is used for callers, and for links between hosts.

**Fix.** Connections to etcd, and commands' connections to hosts, pass the same gate as links (`etcd/dial.rs`). So a revoked server is refused, and cut off if it is revoked later. An operator's machine takes the list from the array.

**Test.** The script `revoked-key-passes-for-etcd`.

**Cost.** A descriptor for each connection to etcd. A command on an operator's machine reads two folders of the array, and waits up to 2 s for that. Not measured.
