# boot-undoes-revert-of-pushed-desktop

**Found** by a model that tested the operator's tools. A desktop that awaited a push was reverted to a snapshot, and its next boot reset it to the pushed image.

**Cause.** The revert left the record's `next_origin`, and a boot follows that.

**Fix.** A revert withdraws the rollout once it has its permission, and before it asks a host. So no interruption leaves a reverted disk that a boot would reset. The desktop counts as behind until the push is repeated.

**Test.** The script of this name, and `a_revert_withdraws_the_push_that_a_desktop_awaits`.

**Cost.** One more look at the disk. A revert that fails after that point has still withdrawn the rollout.
