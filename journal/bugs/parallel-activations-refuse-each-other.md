# Parallel activations refuse each other

**Found by** a model, as tester `guests`.

**How it showed.** Two Proxmox tasks began to copy one stopped VM at once, and one was refused.

**Cause.** Both found no token and attached, so the later attach met the first task's client.

**Fix.** A node's activations of one volume take turns, by a lock in the ledger.

**Cost.** An empty file under `/run` for each volume that the node has activated.

**Test.** `regressions/proxmox/parallel-activations-refuse-each-other`.
