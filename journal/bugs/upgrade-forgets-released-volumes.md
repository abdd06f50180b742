# upgrade-forgets-released-volumes

**Found** by a model, as tester newtools. The very file that a release has left under 0.2.0 or the preview can't be adopted after the upgrade without `--reuse-name`.

**Cause.** An adoption needs a note of which file that was, and only this version's release made one.

**Fix.** `upgrade` makes that note for the file that has each released name. Those versions would have adopted it too. Accepting any name without a note was rejected, since a release on a full array leaves none.

**Test.** The script of this name, and `a_volume_that_was_released_before_the_upgrade_is_adopted_again`.

**Cost.** One listing of the array in the upgrade. An array that is upgraded already, or was copied to other storage, still needs the option.
