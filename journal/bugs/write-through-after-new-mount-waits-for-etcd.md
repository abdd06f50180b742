# write-through-after-new-mount-waits-for-etcd

**Found** by a model, as a tester, with short second faults during a long outage of etcd.

**How it shows.** etcd is down. A host's array is unmounted lazily and mounted again. Its other disks go on, but a plain disk in write-through mode answers no write until etcd is back. Killing the idle writer process does the same. Nothing is lost.

**Promise.** P44: while etcd is down, disks in use go on, unless a holder fails or the owner is silent for 10 s.

**Cause.** Either fault ends the host's session. The head names the session that may write the home volume (`home::is_named`), so the new one needs a takeover, and that needs etcd.

**Open,** and untried. The script of this name shows it. A successor fences the session that the head names (S13), so writing through another with no new head changes that rule.
