# check-of-backup-rereads-all-manifests

**Found** by a model, as tester admin. `disk check --from` reads all manifests twice for each disk. Checking a backup of 4,000 desktops opens 32 million files.

**Cause.** Each `Source::open` calls `FromFolder::find`, and so `manifests::all_in`. `check_at_rest` opens each disk twice.

**Open.** The script of this name shows it.
