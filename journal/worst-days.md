# An operator's worst days

Somebody who had written none of `recover`, the manifests or `disk restore` followed docs/recovery.md, power-cuts.md and operations.md on labs of three hosts, on files and on the
slow mount. Each lab had an image, a clone and a plain disk with known content, and every byte was read back afterwards. Then the code was read, and some guards were broken.
The programs were those of 6997261 or a little earlier. The guests were `qemu-io`, and there was no load.

A wrong guess first: the guests wrote 1 MiB at a time, and every recovery came out whole, even one that abandoned the owner. Writes of that size had been logged before the fault. Only when the
scenes were run again with writes of 4 KiB, and `redo.interval` at an hour, did the two losses below show.

## What held

- etcd lost under running guests: once, twice before the daemons had started again, and again before the reopen.
- etcd restored from a backup, and from a copy of its folder while the daemons ran. Commands refused it.
- A power cut with etcd lost as well kept every durable flush.
- A host that was off or paused was named, and every disk waited for it. The dead owner's unlogged writes were lost, as `recover` said.
- The array set back to a snapshot, with etcd kept and with etcd lost.
- A redo log that was removed or overwritten, a metadata volume that was removed or filled with noise, and a LUN that no host could see for a while.
- A full array with etcd intact.
- Steps that were repeated, skipped or mistyped: `array init` for `recover`, `recover` on a healthy cluster, a reopen before the daemons ran, a wrong folder, name or identity.

## What didn't

| The day | What happened | Now |
|---|---|---|
| etcd and the marker are lost, and the daemons run | The advised `array init` wrote a new cluster's marker. `recover` then asked no daemon, and both disks lost their unlogged writes | `array init` puts back the marker of the cluster whose daemons are signed in |
| The array comes back from a copy without hard links or hidden folders | The advised `disk reopen --all` moved every sound redo log aside, and then hung | Reopen refuses if the volume can't be used either. The guide has a section on such a copy |
| A manifest is damaged or gone | The only way back without a snapshot was `--volume-only`, which gives logged writes up | `disk restore --redo-log` |
| The same, with an abandoned host | `disk adopt --volume-only` served the volume while that host could still write to it | Adoption waits for those hosts' fences |
| An image's manifest is damaged | The advised `image adopt --volume-only` ended the identity by which its clones read it, and their reads hung for good | Adoption refuses while it has clones |
| The old etcd comes back while `recover` is paused | It went on, and said that all was logged | It refuses. If the pause falls between that check and its next write, the writes are still lost, and it says so |
| The snapshot is unusable | The guide had deleted the disk by then | The guide restores a trial copy first |
| Several commands are interrupted | `status` gave the first name's command for all of them, which could be `disk delete` | Problems are joined only if their next steps are the same |
| The marker is damaged | Every command refused, and none said how to go on | The message says |
| `recover` refuses | It said "Nothing is changed", although it had closed every VM's connection. The guide advised `nbdcopy`, but no disk can be opened without etcd | Both say what is so |
| A host's mount is replaced while etcd is lost | The guide said that mending the mount saves the writes. It doesn't: the host needs a new session, and that needs etcd | **Not fixed.** The guide says so |

Taking an answer back first kept a daemon from its clients for one more look, and `a_peer_with_the_only_copy_is_named_and_keeps_it_until_etcd_is_back` failed for that. A daemon
now notices a withdrawn request while it is still waiting for etcd.

## The way back without a manifest

The first version was `disk adopt --apply-redo-log`, which wrote the chain to the volume in place. It kept the name, copied nothing, and suited LUNs. It was dropped before it was run or committed: a command
has no session, so a run that is paused in the middle can't be fenced. It could wake after a second run had finished and a guest had written, and put old blocks over new ones.

Letting `recover` make a manifest up from the redo log's name would also bring back a disk that was half deleted. So the operator names the redo log, and `disk restore` copies. That costs the disk's space once more,
and turns a LUN into a file.

## Guards that no test noticed

With these six broken together, all 60 tests of recovery, redo logs and repeated commands passed. The tests that stop commands at each step were not run against them.

| Guard | Has a test now |
|---|---|
| A daemon takes its answer back before it takes clients (new here) | Yes |
| `recover` writes each manifest again under the next number | Yes, though only that the file appears |
| `recover` leaves out a file that two manifests describe | Yes |
| `disk restore` refuses a volume that changes | Yes |
| `disk restore` refuses a volume that is too short | Yes |
| A removal reads the marker again after it has retired the manifests | **No** |

## What remains

- With etcd lost, a host can't log after a new mount, and a peer can't log for a dead owner. So one more fault loses acknowledged writes that are still in memory. `recover` refuses first, but only the old etcd helps.
- `recover` closes every VM's connection even when it is about to refuse.
- `recover` needs room on the array, and no disk can be deleted until it has run.
- Nothing notices a lost manifest while etcd is intact. If only the newest is lost, an older one counts, with its older settings.
- After `--abandon-hosts`, `status` says that hosts which answer hold all the abandoned host's writes, although those have been given up.
- `disk restore --volume` takes any file that is large enough.
- `drain`, `disk reopen` and `disk release` wait without a word for a volume that is gone. Only `status` says why.
- The guide's sections on a whole array and on a lost marker were followed by hand, and no test reads them from the page.
- Once, a healthy daemon was silent to `recover` and was later found ended. Its log was not kept, and seven repeats didn't show it again.
