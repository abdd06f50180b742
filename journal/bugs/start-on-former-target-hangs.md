# start-on-former-target-hangs

**Found** by a model, as tester guests. A Proxmox node dies while it migrates a VM with a cloud-init volume. HA's start on the former target hangs as it writes that volume.

**Cause.** The activation took the dead migration's incoming token for an active one.

**Fix.** It attaches anew if the VM is this node's, is stopped, and no process holds that token.

**Test.** The script of this name.

**Cost.** None is known.
