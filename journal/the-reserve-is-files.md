# The reserve is files

## The problem

In 0.3.0 each owner asked `statvfs` before its batches, and left a sixteenth of the array or 256 MiB alone. Three files of 2 MiB stood behind that, one each for the cleaner, a writer process and `recover`.
Arithmetic binds only those who do it. When another program filled the array, a stopping host couldn't rescue its log, the cleaner couldn't write its checkpoint, and a trim waited behind its own batch.
After the array had been full, a drain waited for the whole sixteenth. Inodes and hidden quotas were not counted at all. That made six known issues.

## The rule

Files hold the room. Work that frees room or saves a last copy deletes one whenever the array refuses a request, and makes that request again. Other batches wait until all files are back.

## The choices

| Question | Options | Choice |
|---|---|---|
| When do batches look at the reserve? | Before each batch, which costs a small one a third more ops; only after a refusal, so that an idle host would wake and take the cleaner's room | Each host looks every 10 s while it logs, and after each refusal. That is at most 12 listings a second for 120 hosts, where 4,000 disks made up to 400 calls of `statvfs` |
| What is tried again? | The whole job, which deletes its output when it fails, so that others refill the room before its next try | The one request. Folders are written past the page cache, so a refusal is that request's own |
| How large is it? | 64 files of 4 MiB from the start, which each lab and each backup would carry: 7.5 GiB for 30 labs | 16 files of 256 KiB, and up to 63 of 4 MiB once less than 4 GiB is free |
| How does a host know that a file is missing? | By the array's size. A site that was full before its reserve grew could then never log again | By a marker, which is made once a tier has been whole |
| Are names used again? | New names make 120 hosts that refill at once write 120 reserves | Yes. A late delete only spends a file, and a late create only leaves a `.part`, which doesn't count |
| Which trims may spend it? | Any that cover more than the batch writes. `mkfs` on an empty disk would then use it up | Those that cover more *stored* blocks |

The figures in the table are computed, not measured.

**The first version let every batch run into the full array.** That ended the six issues, but one guest that overwrote 8 MiB then took an array of 128 MiB to its last byte before its cleaner began, and two scripts of lost paths failed.
So a batch that seems not to fit now lets its own disk's cleaner go first.

**The second version tried the batch once that cleaning had ended or failed, whatever the figure said.** A batch that couldn't fit then left a part of itself in the room of each file that another disk's cleaner spent.
On six hosts, twelve disks with 72 MiB of live data filled an array of 200 MiB within seconds, and it was still full after two minutes. Now such a batch waits.
A disk with garbage also begins to clean while as much is free as the reserve holds, since its copies may take half of both. On a nearly full array each host looks at the reserve every second.

`statvfs` is a hint in three more places: it sizes a round of cleaning or write-back, it says when the reserve grows, and it keeps a refill from starting that can't end.
A home volume gives the same error when it is gone or read-only as when it is full, so its refusal spends a file only if the hint agrees.

## One folder's quota spent the whole reserve

`moved-stuck-disk-stops-neighbours` failed once in CI: one disk's folder was full, and sound disks on all three hosts said for 30 s that the array was.
The rule took every refusal for the array's. Work of the stuck disk that may spend the reserve deleted a file, was refused again, and deleted the next. The other hosts made the files again,
so that work never ran out of them, and their own batches never saw a whole reserve. The first guess was that this began only after a rare race. But a run that passed had it too, and its neighbours had only been lucky enough to see the reserve whole now and then.
`full-folder-spends-reserve` looks at the files themselves, and so does a test in virtual time.

| Option | Result |
|---|---|
| Spend only if `statvfs` shows a full array | Not built. A quota that it doesn't show would hang guests again |
| Let batches go on after any refill that has worked | Not built. The reserve would still be spent and written without end, and be missing for a rescue |
| Before spending, write 256 KiB in the reserve's own folder | Chosen. If the array takes that, a file would not help |

The probe is skipped while `statvfs` shows no more room than the spent files had. Otherwise one cleaner would take another's spent file for proof that the array has room, and give up.
A request gives up only after two such answers, since room may have come free between its refusal and the first. A stuck disk costs the array up to two probes at each try, which is about one a second.

## What is left

- Under a quota that `statvfs` doesn't show, the reserve stays at 4 MiB.
- Batches of live data now leave only 256 KiB free, where they used to leave a sixteenth of the array. Commands that make files, such as `disk create` and `disk snapshot`, then wait or fail until there is room.
- The stand-in array has no reserve.
