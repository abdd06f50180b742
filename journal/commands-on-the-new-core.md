# The commands on the new core

`attach`, `drain`, the switches, `disk list`, `status`, `disk reopen` and the commands on hosts used to read and swap a disk's record in etcd. That record is gone: the head is on the array, and etcd only witnesses it
([ownership-on-the-array.md](ownership-on-the-array.md)). This page has the decisions that followed. Nothing here was timed.

## One place asks hosts

The core's commands wait for as long as their disk does. Drain, delete and attach each had a loop that chose a host, followed the disk and guessed when to stop. `commands/asking.rs` is now the only one.

| The disk's trouble | The command |
|---|---|
| No holder, a damaged, missing or old folder | Fails after 5 s with the next step. If a holder still runs, after 30 s |
| An unfenced writer of the home volume | Fails after 15 s, which gives the fence agent its chance. Only a drain or a delete is held up |
| A full or failing array, or no etcd | Says so after 10 s, and fails after 30 s |
| An array that hangs, a rescue, a failed peer, a rival | Says so after 10 s, and waits on |

A change of attachments ends after 60 s whatever happens, since a VM's manager needs an answer. The old drain waited for ever on an array that gave errors, which left scripts hanging on what only a person can mend.

With no host running, a command detaches or drains a closed or rescued disk by itself. That is S6 with no log to copy. Without it, a VM that stops after the last daemon would stay attached.

A disk that has lost all its holders can no longer be detached before its reopen. A detach is a new head, and a new head gives the old log up, which only the operator may do.

## A disk's state

| Question | Chosen | Not chosen |
|---|---|---|
| Which head? | The newest of etcd's and the hosts'. The array's only if there is none | Always the array's. That costs several ops for each disk at each `status`, and hangs with the mount |
| Are all holders gone for good? | The command looks for a rescue file itself. The first question that takes 3 s is its last | Asking a host to take the disk over. A listing would then move disks |
| Whose trouble counts? | The serving owner's. Otherwise that of a host that knows the newest head | Any host's. Each remembers its last trouble for 30 s, also after a reopen elsewhere |

So a listing doesn't notice that the array has gone back under a closed disk. Its next use does, and so does `disk reopen --all`, which reads every head.

## Consent to a loss

R28 says that a reopen gives up no damage that the operator has not been shown. Five scripts attack that, each by changing the damage between the showing and the command.

| Option | |
|---|---|
| A note in etcd of what was shown, as before | It took a key for each disk, a task in the daemon to clear it, and three fixes for notes that outlived their damage |
| A plain flag, `--accept-damage` | Built first. It accepts whatever the folder has become meanwhile, so it can't keep R28 |
| **A code** | Chosen. The refusal prints a digest of the disks and of what each would lose, and `--accept-damage CODE` works only while that is still true. It keeps no state |

The loss of unlogged writes needs no code, since it is what every power cut costs. Damage must also be found alike by a second host, so that one host's bad path gives nothing up.

## Fences without sessions in etcd

A head names only a session's number. The array's own list of writers says whose that is.

- The fence agent's report marks only the session that was found silent. It is the only one known to be older than the answer.
- `fence` marks every writer of a host that is down. A daemon that runs says which writers are its own, and those stay.
  The first version marked whatever disks waited for, unless the writer answered. That would have fenced a live daemon whose mount hangs.

## What `status` missed

| It said | Now |
|---|---|
| OK with a dead member of etcd | It asks each configured endpoint. A member that is not in `etcd.endpoints` is not seen |
| A warning about copies, while a guest hung behind a port that drops jumbo frames | Each daemon reports its oldest unanswered request, and 15 s is critical. That needs no knowledge of the cause |
| "etcd doesn't answer" when it was full | The error has a kind of its own |
| Nothing until the array was full | A warning below 15% free, and critical below 8%. Not if all disks would fit into what is left: a share alone alarms on a large file system that holds a few small disks |
| OK with two copies in one rack | A warning, whenever the hosts that are up span more domains than a disk's holders do |
