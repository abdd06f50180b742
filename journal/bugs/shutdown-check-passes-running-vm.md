# shutdown-check-passes-running-vm

**Found** by a model that tested the operator's commands. After a daemon's restart a quiet VM's disk was listed as `clean`, so the check before a site's shutdown passed while the VM ran.

**Cause.** The listing knew only of connections, and QEMU reconnects with its next request.

**Fix.** Hosts report the tokens whose clients were cut off and may come back. A closed disk with such a token is listed as `dirty` and with one client, so the check in the manual and in operators' scripts holds as it is.

**Test.** The script of this name.

**Cost.** The disk of a client over TCP that was cut off and has ended stays `dirty` until its token is detached.
