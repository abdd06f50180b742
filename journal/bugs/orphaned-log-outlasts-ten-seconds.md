# orphaned-log-outlasts-ten-seconds

**Found** by a model, as tester ledger. etcd is down, and the owner dies just before it would log a write. A power cut 11.5 s after that write lost it, against P35's 10 s.

**Cause.** Two delays added up. The owner waits up to 5 s before it logs. Without etcd nobody can take over, and the peer rescued only after 10 s of silence.
A sealed log that nobody took had the same mistake: it waited 10 s from its seal, however old its writes were.

| Option | Verdict |
|---|---|
| Seal and rescue by the write's age | Stops an owner that has paused for 3 s, and P44 promises to wait out 10 |
| Log at once while etcd is down | An owner that dies just after an answer still leaves that write for over 10 s |
| Let an unsealed peer's rescue stand in for the holders | The owner may go on, and a taker would then lose its later writes |
| **A spare copy that only a reopen uses (S16)** | Chosen |

**Fix.** Once the owner is silent and the oldest write is 2 s overdue, the peer writes its log in the form of a rescue, under numbers of its own, and stays unsealed.
A reopen takes the copy if it is sound, rests on the end's checkpoint, and has a later sequence. A sealed log is rescued at the same age.
If the owner dies between a checkpoint and telling its peer of it, the copy is not used, and the writes wait for the rescue as before.

**Tests.** The script of this name, and crates/disk/tests/hosts/orphans.rs in virtual time.

**Cost.** One more copy of those writes on the array, which stays until the disk's next epoch. Not measured. Older folders have no such files, and open as before.
