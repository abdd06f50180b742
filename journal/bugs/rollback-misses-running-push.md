# rollback-misses-running-push

**Found** by a model that tested the operator's tools. A rollback during a push that still loaded the new boot went two versions back, or did nothing.

**Cause.** The push changed the set only after it had loaded the boot, so the rollback read the `previous` of the push before.

**Fix.** A push changes the set first, and only then announces itself and loads the boot. Desktops are still reset only after that.

**Test.** The script of this name, and `rollback-misses-push-that-is-held-up`.

**Cost.** A push that is interrupted while it loads has changed the set, and its desktops count as behind.
