# set-growth-wipes-running-restore

**Found** by a model that tested the operator's tools. A resize threw away the restore of a persistent desktop, and put a blank clone in its place.

**Cause.** It settled every half-made name of the set, whichever command had claimed it.

**Fix.** It settles only the claims of blank clones of the set's own kind, which it knows by their command, so those of 0.4.0 count too. It makes the other desktops, and then fails with the usual refusal for the claimed name. A shrink and a delete need `--force` for such a name.

**Test.** The script of this name, and `a_set_leaves_another_commands_claim_alone`.

**Cost.** None.
