# A host with `sharing = false` stayed in the others' pool

**How it showed.** With the setting on one of two hosts, what a guest had read on either was partly a hit on the other. docs/security.md offers the setting against that very leak.

**Cause.** The host ignored the list of members, but the others still made it the home of their pages, and it answered them from its own cache.

**Fix.** A member's entry in etcd says that it is unshared, and the others leave it out of their pool. It also ignores any message from another host's pool. `image warm` asks a host of the pool first.

**Test.** `starting::a_host_that_does_not_share_its_cache_neither_gives_hits_nor_gets_them`.

**Cost.** A member's entry has a new field, which is false if it is missing.

**What is left.** The host still mirrors writes, as the guide says.
