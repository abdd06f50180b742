# A second daemon takes a live host's name while its port forward is down

**How it showed.** A host was reached through a port forward, which was down for a moment. A daemon with a copy of its configuration and another `listen` address started, and took the name. After that daemon had been
stopped and the forward was back, the first stayed out of the cluster: `status` called it down, and its disk `recovering` and short of copies, for the 30 s that were watched. No data was lost. With the forward up the second daemon is
refused. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** P37, and the guide's "A new address": such a daemon ends with an error and disturbs nothing.

**Cause.** `check_is_free` in `daemon/name.rs` took a refused call for proof that no daemon runs. The first daemon was then superseded, and never joined again.

**Fix.** A daemon goes on only if a call has arrived at its own port meanwhile, and its own call was hung up on. Otherwise it ends with an error, and the service's restart tries again.

**Test.** `regressions/without_etcd/twin-takes-live-name`.

**Cost.** A daemon whose `listen` is not its advertised address starts again only once that address leads to it, also from its own machine.
