# A command that failed or was killed left no notice of its changes

**How it showed.** Reviews of [the fix for an old etcd](etcd-member-old-in-partition.md) found three faults in the commands' part of it, by reading.

- `disk delete a b` deleted one disk, and was refused the other. A copy of etcd from before then passed, with the deleted disk in it. So it did after a command that was killed, or that only removed keys.
- A command whose listing of the notices failed went on unchecked, and acted on the array by what an old etcd said.
- A command that the array had kept waiting checked etcd at its end. If etcd was down by then, it reported a failure although it had done all its work.

**Cause.** A command wrote its key and its notice once, after it had succeeded, and only if it had put a value. A failed listing counted as an empty one.

**Fix** (R35). Each change writes the commands' key in the same transaction, and each answer of etcd's shows that key. A command hears an answer only once the array has a notice of that revision. So it does
nothing to the array, and tells the operator nothing, by a change that has no notice. That includes a change that a killed run has left. A listing that fails is tried again, and the command refuses if the rest of the array
works. An etcd that doesn't answer the check at the end no longer changes the outcome.

**Tests.** In `recovery::old_etcd`: `…_a_failed_command_has_done_…`, `…_a_killed_command_has_done_…`, `a_command_posts_the_notice_…` and `a_command_that_cannot_list_…`. The third fault has no test.

**Cost.** Each change of a command waits for a notice: about nine ops of the array, shared by the changes of that moment, and 3 s at most. A command whose array is down says so 3 s later.

**What is left.** A command that is killed between a change and its notice has none until the next command, or a host's next swap. The notice can't come first, since a change that was never made would then end a sound etcd.
The command has not acted on that change, but hosts may have seen it. A command also goes on if the array refuses its notice, since it may be the delete that makes room.

No order of the two steps closes that gap, since etcd and the array share no transaction. Take a notice of intent that comes first. After a kill and a copy of etcd, it looks the same whether or not the change was made.
To refuse etcd then would end a sound one whenever a command is killed just before its change. Hosts could post the notice at their next check, which would shorten the gap to 10 s and not close it. That has not been built:
a host takes a disk over only by a swap of its own, whose notice covers all earlier changes. Repeating the command posts the notice too.
