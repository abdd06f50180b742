# A restore blamed the wrong thing for a volume that was changing

**How it showed.** `a_volume_that_is_cut_short_or_still_changes_is_no_snapshot` failed once on a busy machine, for the author of another fix.

**Cause.** By reading: if the volume changes between its opening and the check of its witnesses, the command refuses it as "of another time or disk", and advises `--volume-only`. The test expects to be told that it has changed.

**Fix.** Before that refusal the command looks whether the file has changed. The test is as it was. It meets that instant only by chance.

**Cost.** None.
