# floor-passes-host-that-recovery-has-dropped

**Found** by a model that tested the site's procedures. A host with the old release was stopped for maintenance, and etcd was recovered. `blockpool upgrade` raised the floor without it.

**Cause.** A recovery enters only the daemons that are signed in on the array.

**Fix.** `upgrade` and `upgrade status` also count each host that the array knows by name, unless it is listed there as forgotten. `forget` takes such a name. A recovery can't enter these hosts, since the array has no address of one that has stopped.

**Test.** The script of this name.

**Cost.** A host that 0.4.0 has forgotten before a recovery must be forgotten once more.
