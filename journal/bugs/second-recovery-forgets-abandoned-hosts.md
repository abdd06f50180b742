# second-recovery-forgets-abandoned-hosts

**Found** by a model that tested the site's procedures. Two paused holders were abandoned. After a second recovery their disk was reopened with no fence, and lost acknowledged writes.

**Cause.** Only etcd remembered abandoned and forgotten daemons, and a holder with no entry passes for one that has ended.

**Fix.** `recover --abandon-hosts` and `forget` list those daemons on the array. A recovery enters each that a head still names, as forgotten. A later daemon of the same name and address removes the notice.
Heads alone would not do: they have no address, and they also name daemons that a successor has shown to have ended.

**Test.** The script of this name.

**Cost.** A fence that follows the abandoning must be repeated after another recovery, if the disk was not reopened in between. Each start of a daemon lists one more folder.
