# Ownership on the array

`crates/disk` is the new core for writable disks, and `crates/disk-sim` is its simulator. Nothing drives the core yet: the daemon still runs `crates/log`.
The rules S and A are in [models/RULES.md](models/RULES.md), and the rules D in [replacing-the-causes.md](replacing-the-causes.md). The bytes of a folder are `crates/store`'s.

## The problem

Ownership lived in etcd, and the data on the array. So the old core had to guess whether etcd was current, and whether a dead host might still write.
Seven known issues that lose data or answer wrongly came from those guesses, and each fix refined the guess: sessions before every write, rings, notices, parting logs.

Now a disk's *head* is one empty file in its folder. Its name holds the epoch, the holders, the base and the attachments. It changes only by a rename, which is a compare-and-swap since no name is used twice.
Segments are named by epoch and never overwritten, so a deposed owner can't hurt anyone, and logging needs no etcd and no fence. etcd only witnesses heads, so that an array that has gone back is noticed.

## What the models showed

[models/README.md](models/README.md) has the bounds: up to 156 million states, 700,000 random walks and 77 planted bugs. The names in brackets are its cases.

| Question | Answer |
|---|---|
| What must be on the array before a new owner serves? | The head: one rename, and then one write to etcd |
| Can the claim and the opening be two steps? | No. Unless the head says where its epoch starts, an earlier rescue file brings back a write that reads have shown to be gone (`base_not_in_head`) |
| Claim files in place of a rename? | A stale taker can create one that has since been removed (`create_for_rename`) |
| Can a change of peer stay in etcd? | No. After etcd has gone back, a taker seals the old peer and loses acknowledged writes (`peers_only_in_etcd`) |
| When does a rescue file stand in for its holder? | If the holder sealed itself first, and the file is whole and of the head's epoch |
| What works on a full array? | Failover, moves, attaching, reads, writes until the buffers are full, and deleting. Batches, rescues and cleaning wait, so batches stop short of a reserve ([testing-the-store.md](testing-the-store.md)) |
| What is left of `recover`? | For a disk's content, nothing |
| Why is a token bound to one host? | A reconnect must end the connection before it, and two hosts can't do that (`any_host`) |
| Why doesn't a migration's first write take the disk? | The manager may resume the source without telling anyone (`first_write_promotes`) |
| What can't be noticed? | etcd and the array going back together. A relay that repeats an old write under a live token |

## What NFS really does

Seen on Linux 6.1, with NFS 3 and 4.2 over ext4, XFS and btrfs. ZFS and ONTAP were only read about. The simulator's array does each of these.

| Fact | So |
|---|---|
| 14,000 races of renames over NFS each had one winner | The head is a name |
| A rename that landed returns ENOENT when it is resent. A killed process's create or rename lands late | After any error the taker reads the head, and repeats the rename until the head has changed |
| `stat`, `open` and `link` succeed on a head that is gone. 15 of 350 raced listings on NFS 3 stayed stale | Only `ReadHead` and `ConfirmHead` say what the head is. Listings may show deleted files |
| Writes and `fsync` succeed on a file that another client has deleted | A batch counts only after a read-back (D2) |
| What is visible may not be durable | The simulator's server restarts, and loses unflushed blocks |
| A full XFS refuses a rename to a longer name | Every name has 214 characters |

Exported btrfs loses answered renames in a power cut, and SMB and GlusterFS don't rename atomically. The array's driver has to refuse those.

## The options

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Procedures | Tasks on a small executor. A write and a cached read are plain calls | State machines by hand, as in `log`: its takeover has 1,408 lines in six files, against about 500 here |
| Leases | One for each pair of hosts. The peer lists what it has revoked until the owner confirms that. A *term* covers the peer's forgetting, and a digest of all logs finds one that the owner has forgotten | One for each disk in every heartbeat, as in `log`. That costs per tick for each idle disk |
| Copying a log | It is the start of the new epoch's stream, so copying is committing. Former holders get fingerprints | Comparing what each holder has. Fingerprints are 1% of the bytes, and need no second protocol |
| Cuts | The owner flags them in the stream. It may close one early for a batch, and a peer then forgets by each entry's sequence number | Peers that cut by themselves would cut inside an inherited cut, which is a state that the disk never had (`CopyCutsAnywhere`) |
| Order on a peer | It takes only the next piece, and the owner goes back after 300 ms | A buffer for pieces that come early. Links are TCP, so gaps are rare |
| Who changes a head | One task for each disk. Commands queue for it, and its own reasons are one function of the state | A lock that any task takes. Cancelling a command would then abandon a rename |
| A late `attach` | The head has the number of the epoch that last changed the attachments, and the command names the one that it saw | Comparing the attachments. After an incoming token is added and detached they are equal again, and a repeat revives it |
| Pacing | The old pacer's steering, with a fixed share for a batch that is late or awaited | Its three heuristics for a stale idle latency. The fixed share needs no estimate |

## Where the rules were made stronger

None was weakened, so the models stand.

- **S6, step 2.** The models always have N peers. With fewer, a takeover would leave acknowledged writes on fewer hosts than before, since the old holders drop theirs, and one crash would lose them (`TakeOverAlone`).
  So writes go to all N new peers, or else into a rescue file first. A head with fewer peers takes no writes. This adds a third reason to D7 for an owner to seal itself.
- **S8.** A host drops a log only for a head that etcd has had. A head that has landed unwitnessed may still be rolled back unnoticed.
- **S10.** When the array's head is behind etcd's, a reopen also looks at the epoch of etcd's head, and takes the later position. See the first bug below.
- **D2.** An owner whose folder is damaged also numbers no more writes.
- **D7.** A log that has been sealed for 10 s and has writes is rescued too. A taker tells all holders four times a second that it is still copying, or they would win every race against a long copy.

## The simulator

A trial has a few hosts with 256 KiB to 4 MiB each, in one cell or two, N from 0 to 3, and up to three disks of every kind on the real store. Its faults last 10 to 50 s, and then everything must go on and come to rest.

The rules put all of a disk's writes in one order, so the checker needs no search. It checks each answer, each head that lands, each snapshot, each drained home volume, and what the folder alone would give after a power cut,
also with its last segment removed. It looks inside a host only through `status` and `stats`.

```
cargo run -p blockpool-disk-sim -- --seeds 10000       about 0.1 s of CPU each
cargo run -p blockpool-disk-sim -- --trace SEED
cargo run -p blockpool-disk-sim -- --hunt ''           each planted bug
```

About 70,000 trials were run while the code changed. The last bug took more than 60,000 of them to show, so there are probably more of its kind.
Before the checker's second reading and the fixes in [testing-the-store.md](testing-the-store.md), the code passed 8,000 new seeds from 300,000 on. Those had 2.0 million acknowledged writes, 5.2 million reads, 243,000 renames, 5,300 reopens and 395,000 checks of a folder.
Since then it passes the tests' 1,000 seeds, and all but one of 7,000 new ones from 400,000 on. That one is a false alarm, and is described below.
The tests of both crates take about 180 s of CPU.

There are 51 planted bugs, for every rule but D9 and D14, which are not in this crate. Each must be found by its own harm, and not by a panic. D1 and D2 have more in the store's tests.
A host that answers a seal without having the log was planted and never found. Holders are incarnations, and drop a log only once its head is gone, so no taker ever asks such a host. That bug was removed.

### Bugs that it found

No trial has yet shown a lost write or a stale read in the unplanted code. These left a disk or a host waiting, or data unlogged.

| What happened | Cause | Fix |
|---|---|---|
| After a rollback, a reopen found no state at all | Only the head had gone back. The owner had leases, logged on, and deleted what the older head needs | The reopen also tries etcd's head |
| A stopping host never left | It had missed a delete, and tried for ever to rescue into a folder that was gone | A failed rescue looks at the head |
| A peer kept an empty log for ever | The owner was alive with other peers, had stopped its heartbeats to this one, and the news was lost | A long silence leads to a look at the head |
| An owner took writes, but never logged them or answered a read | Its rename had landed unheard while the folder was away. A reader's look then made it the owner, and only the takeover's own look started its logging | Logging starts whenever an owner is served without it |
| A survey of 24 blocks took 8 s on an idle array | The pacer learns only from writes, so reads for upkeep stayed at its smallest window | Every host always has its share of the cluster's least window |

The tests at real sizes found three more. A taker chose the owner that it had just given up on as its new peer, which made a failover take 1.65 s in place of 0.77 s.
The pacer counted an answer to 1 MiB as one op, so that 400 MiB took 45.7 s on an array that needs 32 s. It now takes 41.8 s, and took 36.5 s with writes of 64 KiB.
And with full buffers, a death stopped its neighbours' writers for 4.6 s, because what they inherited counted against their limits. It now counts only against the ceiling of all logs, and they wait 0.8 s.

Reading the code found one that the simulator hadn't: a checkpoint that failed on a damaged folder was never tried again, and the disk's writes waited for ever.

### Changes to the checker

Seven alarms were the checker's fault, and each was traced before the checker was changed. A second reading asked whether each change left the check as strict. Four did not.

| The false alarm | The change | As strict? | Now |
|---|---|---|---|
| A batch with no record yet was taken for one that had been reported as durable | With its last segment removed, a folder need only have what was reported | No. It also excused closed disks, whose head records everything | A closed disk must have all that was acknowledged, or say that it hasn't. D3's 10 s for an open disk has a test in `tests/hosts` |
| A head that only added or removed a token was taken for a reopen at the same position | A head that changes the attachments and keeps some is no reopen | Yes. Such a head must match a command, and gets no leave to lose writes | Unchanged |
| A token was taken for revoked whose first head was rolled back before etcd had it | A rollback forgets every token that etcd hasn't had | No. It also forgot tokens of a head that the array kept, and any that a VM had been given too early | Both kinds are kept |
| A VM was started after a trial's end | A disk that is created late gets no VM at once | Yes. No check changed, and the ending starts a VM on each disk | Unchanged |
| etcd came back before the scene without it had ended | That trial's length grows with its hosts | Yes. etcd is now away for all of the scene | The scene asserts that |
| A disk with no checkpoint left after a rollback was expected to reopen | Any disk for which `find_end` fails is given up | No. That excused every cause, also a bug in `find_end`, or an owner that sweeps after the rollback | It must open once the deletes that were on their way are undone: those of hosts that hadn't listed the folder since |
| Write-through was expected to go on with unreadable blocks | After a rollback, all plain disks have it switched off | No. Undamaged disks were excused too | A disk that `check` finds clean has it switched on again for its last VM |

Two excuses remain that are not among the seven. A trial with a rollback ends without the checks of a disk at rest. A host that can't know of a delete is killed, as under the known limits.

One false alarm is open: seed 404347 ends as `Stuck`. With N = 0, a crashed host's rename lands after the ending's last look for disks to reopen. The disk rightly waits for a reopen, and the simulated operator never gives one.

## Figures

From `crates/disk/tests/hosts`, with N = 1, an array of 5 ms and a network of 0.1 ms with no limit on bandwidth. These times are simulated.

| With 32 MiB unlogged | |
|---|--:|
| A peer falls silent: the longest write | 0.75 s |
| The owner falls silent, and the VM is attached on a third host: until its first write | 0.77 s |
| A handover holds writes for | 22 ms, and the time to send the log |
| A host stops | 0.43 s |

| On an array of 200 ops a second, with full buffers | |
|---|--:|
| One writer: the longest write | 0.22 s |
| Six hosts of 64 MiB: each one's writes in 20 s, of 667 that the array could take; the longest | 567 to 645; 64 ms |
| One of them dies: the longest write on the others | 0.86 s |

These are real, from three runs of a test build on a busy machine, and include the test's own driver. A 4 KiB write costs 4 to 7 µs on the owner and its peer together, without hashing or copying. A read from the log costs 0.5 to 1.1 µs.
A tick of two hosts takes 2 to 6 µs with one idle disk, and 2 to 3 µs with 4,000. The crate has 6,800 lines, and `log` has 20,246.

## What the daemon must do

`crates/disk/tests/hosts/rig.rs` is the smallest driver.

1. **Turns.** Call `set_time` with a reading taken after the event arrived, then the `handle_` calls, `advance`, and `poll_output` until it is empty. Call `advance` again at `poll_timeout`. Pass `poll_members` to the pool.
2. **Seeds.** `Config::seed` must come from the system's randomness, since epochs' nonces are drawn from it. Set `Settings::write_bytes` from the mount's `wsize`. Refuse more than `MAX_REPLICAS`.
3. **Answers.** Give each `Folder`, `Array`, `Etcd`, `ReadImage`, `Fetch` and `Compute` exactly one, and run `Compute` on another thread. Tags are small, so `Host` can keep its bit for the pool's.
4. **etcd.** Keep one `Witness` for each disk, with `Raise` as one transaction. Keep a deleted disk's entry. Names, `Durability` and membership are the daemon's own. `recover` needn't restore any entry but those of deleted disks.
5. **Handshake.** `Command::LookUp` gives the head and the size. Resolve the token or NAME against that head, refuse one that is gone or of another host, and pass the head to `handle_connect`.
   With the array or etcd down, `known_head` will do, with a size that the daemon has kept. Never pass a head that came straight from the array.
6. **Requests.** Check ranges, bound what is in flight, and send `Revoked` as EPERM. `Reply` and `Request` are `log`'s, less `EmptyWrite`.
7. **Commands.** They have no time limit, so cancel them. Repeat `ChangeAttachments` with the same token and `seen`, and draw a new token after `Overtaken`. Follow `OwnedBy`.
   Ask the attachment's host for an attach or a handover. Refusing an attach for a live connection is the command's job, from `DiskStatus::connections`. Never repeat `Create` with the same id, or a reset or revert unasked.
8. **Plain disks.** Make the home volume before `Create`, grow it before `Grow`, and remove it after `Delete`. Sessions are no longer recorded in etcd: `Fence` gets only the id that the head names.
9. **Reopen.** Show `Survey`'s prospect with its `is_salvaged`, make sure that a holder is dead (R28), and pass the prospect to `Reopen`.
10. **Stopping.** Call `handle_leave`, mark the member as leaving, and go on driving until `Left`.
11. **Sweeps.** One host of each cell should send `Tidy` for open disks whose holders have all ended, and now and then for closed ones (D6). It should also remove old drafts.

## Not built

- **Restore** (D10), **export**, **check** and the **upgrade** (D14). They need no host: `find_end`, `Head::first` and `Publish` are their parts.
- **Reading a snapshot** through `DISK/SNAPSHOT`, and an image from a disk. `LookUp` gives each snapshot's position.
- **Releasing a plain disk**, apart from `Drain` and `Delete`, and comparing its whole volume with the map (D13).
- **The warning in `status`** before the array is full (D6). Only a disk whose own logging lacks room gives up its slack, so idle and closed disks keep theirs.
  A snapshot, growth or reset that meets a full array is repeated until it fits, and its disk starts and commits no cleaning meanwhile.
- **Copying most of a log before the seal** (D7 allows it). A move holds writes while the log is pulled, one MiB for each round trip.
- From `log`: leaving a peer that is full, the split of memory with the cache, widened reads, `first_block`, and the hint that the array is unreachable.
  Blocks go by fingerprint only if the same peer got them within 2 s, where `log` guessed from its own store.
- The pacer is not told of read misses, and was tried with only six writing hosts. Storms, large clusters and a change of cells were not simulated. The pool in the simulator is a stand-in.
- Sealing and copying walk a whole log in one turn. That was not timed for logs of gigabytes.

## Known limits

These are bugs. Each has a test in `crates/disk/tests/hosts/known_limits.rs` that is expected to fail.

- With too few peers and a full array, a takeover of a log that has writes waits for room, and so do reads. That falls short of P28.
- If the array is full to the last byte, the cleaner has no room for its checkpoint and frees nothing. That falls short of P28 too. Only batches leave the reserve alone, so other users of the array can take it.
- A snapshot that can't be opened stops its disk's cleaning and deleting, since nobody knows which files it needs. Deleting the snapshot ends that.
- If etcd loses a deleted disk's entry, a host that missed the delete keeps its log, and doesn't leave until it is killed. It can't tell that folder from one that is away.

These follow from the rules.

- A host that takes a disk over with no peer to be had is its only holder. If it then crashes, the disk waits for a reopen, which loses nothing (S10).
- Deletes that are on their way when the array goes back may take the last checkpoint that it had. The disk then refuses to be reopened. That happened in 2 of 3,200 trials with a rollback.
- Unreadable blocks stop a plain disk's write-back (D13). Its drain waits, and so do its writes under write-through, until the operator switches that off. `status` names the file.
- A revert whose snapshot is lost between its check and its takeover fails with the attachments removed (D12). The content stays.
