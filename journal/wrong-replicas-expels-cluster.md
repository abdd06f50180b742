# One host with another N shut all others out

**How it showed.** A new host had the package's `replicas = 1` in a cluster of N = 2, and its unit kept starting it. When the others stood still for 6 s it got in, and they could never join again.

**Cause.** A host could set N whenever no other had a lease. A host that is paused or cut off has none.

**Fix.** A daemon whose N differs from the cluster's writes that wish into its host's entry, and is refused. N changes only once every other host that is not forgotten has wished for the same.
A host wishes only when its last daemon is known to have ended, and the next that registers clears the wish. So a host that is paused or cut off keeps N as it is, and so does a single mistake.

The first fix called the other hosts to see that they had stopped. That left `mistaken-n-starts-first`: a host whose own setting was wrong still set N if it was the first to start after all had stopped.

**Tests.** `starting::n_is_changed_only_once_every_host_has_been_started_with_the_new_one`, and `regressions/without_etcd/mistaken-n-starts-first`. The former used to require that one host alone changes N, which was this bug.

**Cost.** To change N, hosts that are switched off must be forgotten first, and all but the last host are refused once. Their units start them again. A host's entry has a new optional field.

**What is left.** In a new cluster, and after `recover`, etcd has no N and the first host sets it. There is nothing to compare that with. Putting its setting right and starting it again is enough.
