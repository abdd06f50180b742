# attach-takes-disk-over-broken-connection

**Found** by a model, while it fixed [broken-connection-frees-running-disk](broken-connection-frees-running-disk.md). A firewall resets the connection of an idle VM that uses TCP. An attach without `--force` then takes its disk.
The VM gets errors. The disk keeps all that was acknowledged, since the attach ends the old token first (A2).

**Cause.** The host sees a reset and no goodbye. It sees the same when a QEMU is killed with replies on their way, or when its machine has crashed and been booted.

**Open.** The script of this name shows it. Refusing is one line in `token_in_use`, but every crashed VM over TCP would then need `--force` to start again.
That is far more common, and ended-tcp-vm-frees-its-disk forbids it. Only the VM's manager knows which of the two has happened.
