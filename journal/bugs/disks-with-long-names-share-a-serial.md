# disks-with-long-names-share-a-serial

**Found** by a model that tested the reports.

**How it showed.** Two disks of one VM had one serial, and so one link in `/dev/disk/by-id`.

**Cause.** A serial is the first 20 bytes of the name.

**Fix.** Where two disks of one process would have the same, each longer name gets its first 11 bytes and a hash. That doesn't depend on the order in which they connect, so no restart swaps them.

To hash every long name would have changed serials by which guests mount. To compare with all of the site's names would have let a new disk change another VM's serial.

**Cost.** A disk's serial changes when such a twin is plugged in, and changes back at the first connection after that has gone.

**Test.** The script of this name.
