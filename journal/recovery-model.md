# Checking recovery in a model

The design of manifests and of `blockpool recover` had been reviewed, and never checked. The last two sets of defects that lost data were
in the operator's commands, which the simulator doesn't run. So the protocols were put in a model before and while they were built:
`crates/sim/tests/recovery_model`.

## Options

| Option | Why, or why not |
|---|---|
| Run the real commands in the simulator | They are asynchronous code over etcd's client and the file system. Rewriting them without I/O is more work than the recovery itself. Not built |
| Only stop the real commands at each step | Done too, in [another test](stopping-commands.md). It has two runs of one command, and can't try every order of three different ones |
| A model, with each command as a list of steps | Chosen. A mutant is a list with one step left out. The search is stateright's |

## What was searched

| Model | Bounds | States | In CI |
|---|---|--:|---|
| Create, adopt, delete, release and recover on one name | 3 runs, one crash of the array with any part of the unflushed changes lost, one loss of etcd | 470,479 | yes |
| Both switches, a reopen that replaces the redo log, delete and recover | the same | 738,835 | yes |
| Recoveries into two empty etcds, with three hosts | 2 runs, one crash of the array | 126,533 | yes |
| The same | 3 runs | 22,045,235 | no: `--ignored`, 12 minutes of CPU |

Fifteen mutants each break a named property. One of them, a marker that is replaced without the exclusive link, needs three runs.

## What changed in the design

| The design said | What goes wrong | Now |
|---|---|---|
| A manifest is flushed before the record changes | A reopen writes a manifest with a new redo log and dies. The old one is repaired, and the disk goes on with it. A later recovery takes the empty one, and says nothing | For a redo log the order is record, manifest, and only then the file |
| The same | Two switches race, and the record and the manifest end up different | A switch writes a manifest before its swap and another after it |
| Retire, and then remove | A delete is paused after its tombstone. etcd is lost, the disk is recovered and used, and the delete wakes and destroys it | Retire, flush, read the marker again, and only then remove |
| The same | A paused maker links its first manifest after the command that clears its claim has read the marker | The draft is removed before the manifest is retired |
| Recovery only reads manifests | A reopen that was paused across the recovery adds a manifest whose redo log is never made | Recovery writes each disk's next manifest itself, which takes that number |
| Nothing | A maker that was paused across a recovery leaves a manifest that etcd doesn't know. Create and adopt both refuse the name | `adopt --volume-only` ends such an identity, and the refusal says so |
| Recovery creates the array's next marker | A run that is paused between asking the daemons and reading the marker takes the array from a later cluster, unasked | It reads the marker first, and names the successor of that one only |

All but the fourth and fifth were suspected before the model ran, and it confirmed them.

## What is left

- The model found one gap, which has been [closed since](late-delete-retires-recovered-disk.md).
- The model has one name, no images and no content. It leaves out the notices by which daemons are asked to stop, and `disk restore`.
- It checks the protocol as described, not the code.

## Wrong guesses

Two counterexamples were the model's own fault: its adoption neither checked that another identity was out of use, nor ended it, although the code did both.
And "two more runs end any recovery" was wrong. Each earlier run may have named a successor whose marker is still to be placed, and each of those costs a run.
