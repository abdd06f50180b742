# restored-array-lacks-session-to-fence

**Found** by a model, as tester plain. The whole array goes back to before a host's last restart. That host's plain disks can't be reopened or deleted, and no fence helps.

**Cause,** at f518cb3a. The head in etcd names a session whose marks the old `.sessions` lacks. `fence_other` in crates/array/src/files/sessions/mod.rs then fails for ever.
`fence` in crates/blockpool/src/commands/hosts.rs marks only the sessions that the array lists, and nothing else says whose a session is.

**Fix.** The way out existed: the manual has an array that goes back as a whole followed by an empty etcd and `recover --allow-older`, which drops that head. The refusal sent the operator to look for a host to fence instead.
If the array names no host for the session, the refusal now names that way. A reopen under the old etcd is still refused.

| Option | Why not |
|---|---|
| Take a session that the array doesn't know for fenced | Its writer may be paused, and a LUN, or a file that was put back in place, is still the one that it has open |
| Let `fence` mark it for the head's owner | A head passes an unfenced session on to later owners, so it may be another host's |

**Test.** The script of this name. It used to accept any mention of `recover`, and now follows the advice, and reads, drains and deletes the disk.

**Cost.** None.
