# A reader goes on after the array has gone back under a reopen (open)

- **Found by** a model that tested the recent fixes.
- **How it shows.** A disk is reopened, and a QEMU reads its plain name over TCP. The array goes back to a copy from while the disk was open, and the disk is reopened again. The reader gets the older content with no error.
- **Cause.** A reader's note names a content by an epoch's number. `recover --allow-older` skips numbers only for disks that need no reopen, and two reopens from one head take the same number.
- **Test.** `crates/lab/tests/known_issues/reader-goes-on-after-array-goes-back-under-reopen`.

These were thought through, and none was built:

| Option | Trouble |
|---|---|
| `recover` skips numbers in an open head too | A silent holder that comes back could no longer give its log |
| `recover` gives etcd a head that is ahead | Every reopen after a recovery on new machines would need `--accept-damage` |
| Each reopen skips a random count | One that leaves the disk open and loses the rename leaves files of a far epoch, so the folder looks like an old copy |
| A reopen that closes the disk skips a count derived from the cluster's identity, which each recovery renews | The likeliest. It changes the core, so the simulator must cover it. A reopen that leaves the disk open would still not skip |
