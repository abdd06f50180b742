# hung-folder-uses-up-all-helpers

**Found** by a model that followed up leads.

**How it showed.** One folder hung for all hosts while a backup read it. After a minute no host could help another, so a mount that failed later left sound disks unlogged.

**Cause.** Each stuck read was hedged to each helper, and held its part of one allowance for all disks.

**Fix.** A folder or a volume gets more only while twice as much is free as it holds. Reads never take the half that is for logging.

**Cost.** One folder has at most 2.7 MiB of each kind at a helper. Each folder that hangs still takes a third of what is free, so about a dozen fill a half.

**Test.** `a_volume_that_hangs_for_everybody_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
