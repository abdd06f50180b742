# reinserted-cd-makes-revert-end-vm

**Found** by a model, as a tester. After a rollout, a VM's CD is ejected and inserted again within a second. A revert to any later snapshot of that run ends the VM and is refused, although the CD has not changed since.
libvirt.md refuses a revert only if the disk has changed since the VM got it.

**Cause.** `note_shared` in libvirt/watch.rs keeps the version of each name that it finds again. No event tells it of a change of media, so it sees the empty drive only if its look of each second falls there.

**Fix.** libvirt gives a source another `index` at each insertion. The watcher asks for the version anew when that has changed.

**Test.** The script of this name, and `a_cd_that_is_inserted_again_between_two_looks_gets_its_present_version`.

**Cost.** None is known. A snapshot that comes before the watcher's next look still has the former version.
