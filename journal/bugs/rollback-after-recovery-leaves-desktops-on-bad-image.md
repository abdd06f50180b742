# rollback-after-recovery-leaves-desktops-on-bad-image

**Found** by a model that tested the site's tools. `recover` couldn't read a desktop's folder, and listed it on its first image. A rollback to that image then passed over it.

**Cause.** The rollback trusted a record that was only the manifest's.

**Fix.** That of [push-passes-over-desktop-after-interrupted-revert](push-passes-over-desktop-after-interrupted-revert.md). `recover` gives such a record a hold on every image, so the rollback looks at the folder and mends the record.

**Test.** The script of this name.

**Cost.** The same.
