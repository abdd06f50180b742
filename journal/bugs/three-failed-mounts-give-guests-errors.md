# three-failed-mounts-give-guests-errors

**Found** by a model that tested writes.

**How it showed.** The mounts of three of four hosts failed. A guest got I/O errors, although the fourth had an idle array.

**Cause.** A helper whose mount fails refuses at once, and the next hedge had to wait for 500 ms. With no errand open, the request failed.

**Fix.** A request that has no path left goes at once to a helper that the host hasn't tried in the last 5 s, up to six of them. Other requests wait for that search, and then use the helper that it finds.

**Cost.** While the array fails for everybody, each host makes up to six more errands in 5 s.

**Test.** `reads_get_no_error_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
