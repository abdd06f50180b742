# old-vm-takes-new-token-by-name

Found by a model, as tester managers.

**How it showed.** A Proxmox VM that has outlived a reopen gets a new token as soon as any task activates its volume. It reads older data, and writes on top.

**Cause.** Any activation attached anew under the name `pve`, and a reconnecting client got whichever token had that name.

**Fix.** An activation is refused while a VM has the volume open and has lost its token. And no host gives a process another token under a name, unless its manager plugs the disk in. See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/old-vm-takes-new-token-by-name).

**Cost.** A question to QEMU's monitor when a volume is attached for a running VM.
