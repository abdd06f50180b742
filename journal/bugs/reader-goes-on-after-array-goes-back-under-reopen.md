# A reader went on after the array had gone back under a reopen

- **Found by** a model that tested the recent fixes.
- **How it showed.** A disk is reopened, and a QEMU reads its plain name over TCP. The array goes back to a copy from while the disk was open, and the disk is reopened again. The reader gets the older content with no error.
- **Cause.** A reader's note names a content by an epoch's number. `recover --allow-older` skips numbers only for disks that need no reopen, and two reopens from one head take the same number.
- **Fix.** A reopen that closes the disk skips a count of epochs that comes from the cluster's identity, which each recovery renews.
- **Cost.** A disk's epochs last for at least 65,000 reopens. Two clusters draw the same count once in 65,536. A reopen that leaves the disk open skips none, so two of those still take one number.
- **Test.** `crates/lab/tests/regressions/going_back/reader-goes-on-after-array-goes-back-under-reopen`.

These were thought through, and not built:

| Option | Trouble |
|---|---|
| `recover` skips numbers in an open head too | A silent holder that comes back could no longer give its log |
| `recover` gives etcd a head that is ahead | Every reopen after a recovery on new machines would need `--accept-damage` |
| Each reopen skips a random count | One that leaves the disk open and loses the rename leaves files of a far epoch, so the folder looks like an old copy |
