# A restore blamed the wrong thing for a volume that was changing

**How it showed.** `a_volume_that_is_cut_short_or_still_changes_is_no_snapshot` failed once on a busy machine, for the author of another fix.

**Cause.** If the volume changes between its opening and the check of its witnesses, the command refuses it as "of another time or disk", and advises `--volume-only`. The test expects to be told that it has changed.

**Fix.** Before that refusal the command looks whether the file has changed.

**Test.** `known_issues/restore-blames-a-witness` stops the command at that instant. The first test is as it was, and meets it only by chance.

**Cost.** None.
