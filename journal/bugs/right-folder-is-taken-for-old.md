# The right folder was refused as an old copy

- **Found by** a model, as tester array.
- **How it showed.** A folder went back, and its VM was detached. When the right folder was put back, the disk waited for good.
- **Cause.** The detach renamed the head in the old folder, and etcd witnessed that.
- **Fix.** A takeover whose base is a new one first confirms that on the array, and waits if it is missing. Reopens and deletes don't.
- **Test.** `crates/lab/tests/regressions/going_back/right-folder-is-taken-for-old`.
- **Cost.** One read for each such takeover. A disk with an old folder can't be detached until the folder is right or the disk is reopened.

**It came back** where the owner had rescued its log into the old folder. Only the rescue's own header was looked for, and not its mark. `lacks` now opens a rescue.
