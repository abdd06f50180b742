# push-passes-over-desktop-after-interrupted-revert

**Found** by a model that followed other testers' leads. A revert to a snapshot of the old image was killed once it had landed. A later push succeeded, and left the desktop on that image.

**Cause.** The push passed over each desktop whose record named the new image. A record follows its folder only after the change.

**Fix.** A push trusts only a record with no holds, and otherwise looks at the folder. A snapshot of another image is such a hold. A revert to a snapshot with no image now leaves a hold first. Looking at every folder would also do, but a repeated push would then cost about as much as the first, and fail for any desktop that waits.

**Test.** The script of this name. CI runs `rollback-after-recovery-leaves-desktops-on-bad-image`, which needs the same fix.

**Cost.** One look for each desktop that has a snapshot of another image. The push's first line and the listings still go by the record.
