# silent-host-loses-running-disk

Found by a model, as tester managers.

**How it showed.** While a host's daemon is paused for a few seconds, Proxmox's free and rollback discard the volumes of its running, connected VMs. Nobody gave `--force`.

**Cause.** A host that was silent for a second counted as having no client.

**Fix.** The answer is now *unknown*, on which whatever discards content refuses. See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/silent-host-loses-running-disk).

**Cost.** A volume that is attached on a dead node is freed only after `fence --powered-off` or a detach.
