# upgrade-forgets-released-volumes

**Found** by a model, as tester newtools. The very file that a release has left under 0.2.0 or the preview can't be adopted after the upgrade without `--reuse-name`.

**Cause.** `has_its_heir` in crates/array/src/former_names.rs needs a notice that only this version's release posts. That holds the inode, so by the code a move of the array has the same effect.

**Open.** The script of this name shows it.
