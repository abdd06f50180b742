# The fencing protocol, without I/O

On a shared mount, hosts end each other's sessions by a protocol of marks (R12). Its code was mixed with file calls, sleeps and threads, so
the simulator had a model in its place: a holder that could use the mount gave its session up at once, and its writes in flight vanished. That model
had no writer process, no dead writer and no reboot. Those were tested only in the few orders that a test with real processes can arrange.

## Options

1. *Hand-written states, with inputs and outputs, as in `crates/log`.* One look of a holder makes up to ten requests to the mount, and each would
   be a state. Not built: the order of those requests is the protocol, and it would no longer be read from top to bottom.
2. *One step for each look: facts in, decision out.* Shorter, but the driver would decide what is read and written in which order, and the simulator would
   need its own copy of that. Not built.
3. *`async fn`s over three small traits*: `Marks`, `Machine` and `Clock`. Chosen. The compiler makes the states. The file back end's methods block, so it
   needs no runtime. The simulator suspends a party before and after each request, and meanwhile runs, pauses or kills the others.

The files on the array are the same. A wait for writes in flight now counts them every 5 ms, where it had a condition variable.

The product grew, against our aim: from 1,085 lines of code to 1,174, without comments and tests. The traits, their imports and eight planted bugs account for that.

## What the simulator does

A crash ends the daemon alone, the daemon and its writer, or the whole machine. A writer may also be killed alone. A quarter of the trials have a file system whose
writes end with their process. Requests for marks are slow, fail with or without effect, and find no room. A mark stops no write, and a new check fails
a trial if a write lands that the answer to a fence had ruled out.

| Planted bug | Seeds that find it (c332268) |
|---|--:|
| A closed session takes writes | 33 of 41 |
| The holder marks a session that is still writing | 30 of 153 |
| A host's fence of its own session doesn't wait | 31 of 88 |
| Silence counts as a fence | 31 of 79 |
| An answer about earlier sessions counts for a later one | 18 of 3,000 |
| A write that a dead writer never answered counts as over | 30 of 105 |
| A write in a dead writer's list counts as over | 30 of 99 |
| A daemon's restart counts as a reboot | 33 of 58 |

## What it found

One seed of the first 3,000 left two disks waiting for good. A restarted host vouches for its earlier writers in a thread, which ended with the host's present writer
and left the task to the next. A host with nothing to write starts no next writer, and nobody reports a running host off. The thread now runs until a
later one replaces it. `a_host_goes_on_settling_its_earlier_session_when_its_own_writer_is_killed` shows it with real processes.

## What it still doesn't run

- The files themselves: sizes as counters, locks, the list of writes in flight, and a machine's id. Nor are marks damaged or lost, or mounted anew.
- The daemon's plumbing: choosing a writer, sending it a request, and the two loops that repeat a `StandIn`. The simulator has short copies of those.
- False reports, after which no promise holds.
- The wait for a reboot, when a writer is killed in the middle of a write on NFS. A reboot is a crash, which a trial may have no room for. After 8 s the simulator drops
  those writes and reports the writer's sessions.
