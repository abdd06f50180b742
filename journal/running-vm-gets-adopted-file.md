# A running VM reached the file that was adopted in its disk's place

**How it showed.** A quiet VM was no client after its daemon's restart. Its disk was released, another file was adopted under the name, and the VM overwrote that.

**Cause.** An adoption after a release needs no `--reuse-name`, and nor do some restores.

**Fix** (R33). The host [remembers which disk each process had](plain-name-outlives-reopen.md), and refuses it another. A host that serves a plain name to a client whose process
it can't see says so in etcd, and from then on both commands need the option. The array's memory of a release then counts as that of a delete, in case etcd is lost.
A recovery forgot that note, so that a later release and adoption needed no option. A daemon now makes it at its start if it listens on TCP, or if a file beside its socket shows that it has had such a client.

**Tests.** The known issues' scripts `running-vm-gets-adopted-file`, `tcp-client-outlives-its-disk` and `unseen-client-outlives-its-disk`.

**Cost.** A VM that was left running doesn't get its own volume back either, after a release and an adoption. One host with `host.nbd_listen` makes the option necessary for the whole cluster.

**What is left.** A VM that comes back from another process, as after a reopen.
