# old-array-frees-pruned-names

**Found** by a model, as tester flakes. After 1,000 deletes only the array remembers the deleted names. If it then goes back, those names go to new disks with no warning.

**Cause,** at f518cb3a. `prune_former_names` in crates/blockpool/src/commands/pruning.rs removes each name from etcd that the array also has. Nothing in etcd then shows that the array's list has become shorter.

**Open,** and untried. The script of this name shows it.
