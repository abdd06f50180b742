# repeated-init-marks-bare-mount-point

**Found** by a model, as tester site. An interrupted `init` that is repeated while the array is not mounted makes the bare mount point the array. With the real array mounted, `init` then refuses.

**Cause,** at f518cb3a. `ensure_mounted` is called only from `Machine::plan`, which `init` in `crates/blockpool/src/setup/init.rs` skips for a machine that is set up.

**Fix.** Every run of `init` checks the mount, and opens the authority in the vault, before it marks anything.

**Test.** The script `repeated-init-marks-bare-mount-point`.

**Cost.** None.
