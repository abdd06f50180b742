# hung-mount-leaves-overlay-unnoted

**Found** by a model, as a tester. A desktop gets an overlay while its host's mount hangs, and that host crashes 5 s later. The disk does not count as overlaid, so a rollout with `--force` resets the base.
libvirt.md says that a new overlay is noted within about a second, so that its base is kept after a power cut too.

**Cause.** Probably the mark, which renames the head on the array, waits for the hung mount, and nothing makes up for it after the boot. That was not traced.

**Open.** The script of this name shows it. No fix was tried. The watcher could note the overlay in etcd first, which needs no array.
