# restored-array-lacks-session-to-fence

**Found** by a model, as tester plain. The whole array goes back to before a host's last restart. That host's plain disks can't be reopened or deleted, and no fence helps.

**Cause,** at f518cb3a. The head in etcd names a session whose marks the old `.sessions` lacks. `fence_other` in crates/array/src/files/sessions/mod.rs then fails for ever.
`fence` in crates/blockpool/src/commands/hosts.rs marks only the sessions that the array lists, and nothing else says whose a session is.

**Open,** and untried. The script of this name shows it.
