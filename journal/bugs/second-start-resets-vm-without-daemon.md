# second-start-resets-vm-without-daemon

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A desktop's daemon is down or paused, and the desktop is started on another host by mistake. That takes and resets the running VM's disk.

**Cause.** Only the daemon could say that a VM lives, and a start must go ahead on silence.

**Fix.** The VM's watcher greets the daemon once a second. While that fails and the VM's process lives, it keeps a leased key in etcd. A start that meets silence waits 3 s for such a key, and refuses if it sees that renewed.
A first version took the process from the daemon's notes, and failed where libvirt has a PID namespace of its own. It now goes by libvirt's PID file.

Three other ways were weighed, and not built. A refused connection doesn't show that the VMs live. A snapshot before the reset would keep what auto-reset must discard, and the VM would still lose its disk.
Rewriting a key each second would fill etcd during an upgrade, when 4,000 VMs have no daemon.

**Test.** The script of this name, and `a_running_vm_keeps_its_disks_while_its_daemon_is_down`.

**Cost.** A dead host's VM starts after about 3 s in place of at most 1 s. Each VM makes one local connection a second. Without its daemon it has a connection to etcd and a renewal every 2 s. Not measured at 4,000 VMs.
