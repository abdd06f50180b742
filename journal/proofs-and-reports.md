# What may count as a fence

Four ways in which a session on a shared mount was taken for over when it wasn't, or not taken for over when it was. All were changed in 21c8810.
[Fencing on a shared mount](fencing-files.md) and [the writer process](writer-process.md) have what came before.

## A false report

An agent that answered for the wrong plug made us mark all 4,096 sessions of a writer that was only paused. The writer woke and went on
with later sessions, and no takeover waited for those again. A migration then let an old write land on drained data.

1. *Keep the wide mark, and have a writer that sees it end.* Its safety rests on that one look, and it lets the writer's later
   sessions pass until then. Not built.
2. *Mark only the sessions that were listed before the question.* Chosen. The request to close them is raised first, and the writer reads
   that every 400 ms anyway. Two hosts that raise it at once can leave the lower number, so the writer also reads the mark itself at every
   eighth look. Reading it at every look would double the 300 requests a second that 120 idle hosts make.

Reading the code showed the same fault on two more paths. `blockpool fence` only removed the sessions from etcd, and went on if its request
couldn't reach the array. After the agent, removing and marking were sent side by side, and either was enough. Both could leave a live
writer in a session that nobody would fence. Now the mark comes first, so `blockpool fence` needs the array.

**What remains.** A false report still lets through what is in flight, and what the writer begins before its next look. A lease on writing,
renewed by each look, would narrow that, but would stall writes whenever the mount is slow. It was not built. And since a report no longer
covers a whole writer, the files of one whose machine never comes back stay in `.sessions`. A later host of that name looks at them every 400 ms.

## The daemon and its writer are killed together

`systemctl kill` signals every process of the unit. Nobody was left who knew that nothing was in flight, so on NFS all of the host's disks
waited for a reboot.

1. *Put the writer out of reach.* The signal also goes to cgroups below the unit's, so this takes a second unit. It doesn't help against an
   operator's `kill`, and no test here runs systemd. Not built.
2. *Mark "idle" on the array.* That takes a synchronous request before the first write after each pause, and says nothing of a busy host's other disks. Not built.
3. *List the writes in flight in a local file.* Chosen. A write that a signal interrupts never returns to the process, so it stays listed.
   A lock shows that the writer is dead, and the boot id that the file is current. The next daemon then answers in the writer's place, with the
   code by which a daemon answers for its own dead writer. So a kill in the middle of a write now holds up only that disk, too.

The list costs two `pwrite` calls of 16 bytes for each request, and nothing on the array. A loop of just those calls on tmpfs took
1.56 to 1.60 µs of CPU a pair in one thread, and 2.9 to 5.6 µs with eight threads on one file (three runs each, on a busy machine). The
request itself takes 5 ms. It was not measured end to end. Where a process's end is proof already, as on ext4, no list is kept.

## A clone of a machine

Suspected, and real. A machine that was installed from another's disk, and given its name after `blockpool forget`, saw its own machine id with
another boot id. It marked the other's sessions as fenced. This was shown with real writers and a rewritten boot id, and not on two machines.

A machine's id now includes the host's address, which `forget` exists to change, and the firmware's id where Linux shows one. The firmware's id is
not tested, since the test machine has none. A clone with the same address and no firmware id of its own would still pass. A host that reboots
to a new address needs the operator's word.

## The lab's reboots

The lab set the boot id through an environment variable, which the shipped program therefore obeyed.

1. *A cargo feature.* The lab would then test another program than the one that ships.
2. *A mount namespace with another boot id.* It needs root, and a second way without.
3. *The lab marks the sessions itself.* No test of the lab would reach the daemon's proof.
4. *The lab changes the boot id that the host's writers left on the array.* Chosen: the daemon can't tell that from a reboot. On a machine with no
   machine id, where no reboot is proof, the lab falls back on the third.

`packaging/build-deb` refuses a program that names an unknown `BLOCKPOOL_` variable or has the planted bugs' symbols. It refuses the release build of
2db79e1 for the variable. The suite makes no release build, so it shows only that the debug build is refused for its planted bugs; `make deb` checks the real one.
