# pulled-chain-pins-disk

**Found** by a model, as a tester. A VM has had two disk-only snapshots, and `virsh blockpull` makes the top one whole. The disk still counts as overlaid after the VM has ended, and refuses resets even with `--force`.
libvirt.md keeps such a disk only until the VM ends after the pull (P75, P76).

**Cause.** `has_whole_overlay` in libvirt/notes.rs knows only the file that lay directly on the disk, which the pull has dropped from the chain.

**Fix.** The host notes every file of the chain. The disk is let go if the VM ends with any of them whole.

**Test.** The script of this name, and `a_disk_is_let_go_once_the_top_of_its_chain_is_whole`.

**Cost.** The files that the pull has dropped from the chain no longer keep the disk, and are of no use once it is reset.
