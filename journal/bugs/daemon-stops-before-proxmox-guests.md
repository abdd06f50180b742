# daemon-stops-before-proxmox-guests

Found by a model, as tester managers.

**How it showed.** When a Proxmox node shuts down, the daemon stops at the same time as the guests begin to. Their last writes hang.

**Cause.** The unit was ordered only before libvirt's.

**Fix.** It is also before `pve-guests` and `pve-ha-lrm`. No real Proxmox node was used.

**Test.** [The script](../../crates/lab/tests/regressions/libvirt/daemon-stops-before-proxmox-guests), and in CI `package::the_daemon_outlasts_every_managers_guests`.

**Cost.** At boot those units wait for the daemon's.
