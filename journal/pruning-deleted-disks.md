# etcd kept two keys for every deleted disk

**How it showed.** By reading. A deleted disk left its last head and its former name in etcd for good. A pool of 4,000 desktops that is cloned anew each day adds 1.5 million heads a year, and every listing reads them all.

**What they are for.** The head tells a holder that has missed the delete why the folder is gone (D11). The name keeps a reader from reaching another disk (R33), and the array has a copy of it.

| Option | Verdict |
|---|---|
| Remove both at the end of each delete | A holder that doesn't answer still needs the head, so a second mechanism is needed anyway |
| Go by their age | [That has failed before](unset-clock-prunes-tombstone.md) |
| The sweeper | It would have to ask every host in every cell, which only commands do |
| **`disk delete`, once 1,000 heads have no name** | Other deletes pay one count in etcd |

**Fix** (`commands/pruning.rs`). A head goes if its name is gone, every host that is not forgotten answers, and none of them has the disk under an earlier head. A name goes if the array says the same of it, which takes at most 257 listings.

**Test.** `the_keys_of_deleted_disks_go_once_every_host_has_been_asked`.

**Limits.** Nothing goes while a host is down and not forgotten. The array keeps an empty file for each former name. If the array goes back, the names that were pruned since are forgotten.
