# The rules

A disk is a folder on the array. Its **head** is one empty file, alone in a subfolder. The head's name holds:

- the **epoch**: a rising number and a random part;
- the **holders**: the incarnations of the owner and N peers, or none if the disk is **closed**;
- the **base**: the position at which the epoch starts;
- the attachments (A1) and the home writer (S13).

The head changes only by a rename. No name is used twice, so this is a compare-and-swap. etcd only witnesses it.

A **position** is the end of a whole batch or rescue file. It names all that it **needs**: its checkpoint, the batches since, and their segments.
A **log** is a position (its **mark**) and the writes above it. A host keeps one for each epoch that it holds.

## The store

**S1. Commit.** The owner numbers writes, and peers take them in order. A write commits, and is acknowledged, when every peer holds it and all before it.

**S2. Reads** see only committed writes. They need a lease from every peer, as in R9. Otherwise, after the read has arrived, find the same head on the array and in etcd.

**S3. Batches.** A batch holds all committed writes above the owner's mark. A checkpoint is a batch with a map. One is under way at a time, in a segment named by epoch and number.
Never write other bytes to a place: repeat the same, or abandon the segment. Any host may send a write, any number of times. Once each has been answered it is durable, and the owner raises its mark and sends it to the peers. Only a higher mark makes a log forget.
A later batch's blocks may be **staged**: sent early, to a file that no header names. Its headers are sent only once those blocks are durable and no other batch is under way. S11 spares a file that was staged when the counting position was sent.

**S4. Counting.** A position **counts** once every peer has acknowledged it as its mark. The base counts too. Only what counts is reported as durable.

**S5. Seal.** A sealed holder takes no more writes or marks in that epoch, commits nothing, and neither gives nor trusts leases. A peer lets its last lease run out before its log is used.
The sealed log includes uncommitted writes. A host without that epoch's log refuses the seal.

**S6. Takeover.** Every change of the head is one, also a change of peer. Anyone may start at any time, from a head H.

1. Seal any one holder of H, and take its log. Or take a rescue file of H (S9), or the base of a closed H, as a mark with no writes.
2. Copy that log to all new holders, under the new epoch. Each needs only what it lacks. A log with no writes may go to nobody, which closes the disk.
3. Rename H to the new head, whose base is that log's mark.
4. Serve once the new name is known to have landed, and etcd has it (S7). All inherited writes are now committed.

If H is gone and the new name isn't there, read the head and start again. Answer an uncommitted write only if your own takeover carried it. Otherwise, if the attachments are still the same and all those writes' connections are open,
number each block's last version again before any other write. That is a client's repeat (A3). Failing that, close their connections.

**S7. Witness.** Raise the disk's entry in etcd to H before step 1, and to the new head before answering anyone. That fails if etcd has another head with the same or a higher number.
Then read the head again. If it still fails, the array has gone back, and the disk waits for the operator. A missing or older entry is replaced.

**S8. Holding on.** Drop a log only on learning of another head with the same or a higher number. That includes a log whose rename is unanswered. A copy that a new holder has refused a part of can get no rename (S6), and may be dropped.

**S9. Rescue.** A holder first seals itself, and then writes its log to a file of its own. Once whole, that file stands in for it, for that epoch alone, and the holder may end.
That is safe at any time. D7 of [the design](../replacing-the-causes.md) says when it is wise.

**S10. The folder alone** gives a whole rescue file of the head's epoch, or else that epoch's last whole batch by segment number and offset, or else the base.
If step 1 is impossible, the disk waits. A **reopen** takes over from that position, with a spare copy laid over it (S16). At least one holder must have been dead for a lease's length before the folder is read.

**S11. Deleting.** An owner whose rename has landed may delete a file that its counted position doesn't need, if the file is of a lower epoch number, or is its own segment from before that position.
A new position points only to new bytes, or to what the one before it needs.

**S12. Snapshots.** A snapshot is a checkpoint that all later ones list and need. It exists once it counts.

**S13. Home volume.** Only the session that the head names writes it. Name another only once none of its writes can land. Write back only versions of the counted position, none while that lists a snapshot,
and one at a time for each block. A checkpoint points to the volume only after that write is flushed.

**S14. Upkeep of a closed disk.** Whoever has renamed the head to a closed one may write checkpoints in that epoch, with the base's content. Only the base counts there, so S11 and S13 go by it.
Such a checkpoint comes to count as the base of the next head.

**S15. An owner without a peer.** A log with no writes may go to an owner alone. That takes no writes and has no lease, and only the base counts there, as in S14.
So a taker may also go on from the base, with no seal. It first keeps a notice for longer than a gap in the owner's watch, which is that of S18: the array alone confirms a read, and etcd alone confirms nothing.

**S16. Spare copies.** A peer may write its whole log to files of its own at any time, without a seal. Such a copy needs no other file, and stands in for no holder.
A reopen lays a whole copy over the folder's end if the copy is of the head's epoch and has a later write than the end. Of several, it takes the one that reaches furthest.
A sealed peer whose copy has writes above its mark rescues its log (S9) before it gives it to a taker. That is a choice among steps that were safe already. If the copy has all of the log, the rescue's header names the copy's files, which the peer then never deletes.

**S17. Hits.** Another thread may answer a read from the owner's **publication**: blocks by address, a version, and the end of the lease. The owner publishes only while S2 lets it answer,
only what the disk has at that moment, and only to connections that may read. A commit takes its blocks out and then raises the version, before anything else can show the write.
A seal, a reset or a revert first ends the publication, and the next begins empty. A connection that is closed loses its access first.
The thread notes the version, takes the blocks, and answers only if the version is the same and the lease holds by a time from after the read came. Where the clock may stop, nothing is published.

**S18. Readers of a closed disk.** A host may put itself on the **list** in etcd's entry of a closed head, unless that has a **notice**. Its **watch** begins when a look then finds that head, and breaks after a gap with no confirmation.
While it is unbroken, the array alone confirms a read that came before the question. etcd alone confirms nothing.
Raising an entry that lists anybody only sets the notice. The list is emptied once each host on it has then said that its watch is over, or once the notice and the later head have both stood for longer than a gap.

## Attachments

No NBD traffic changes who may write. Only commands do.

**A1.** The head may have a **current** attachment and an **incoming** one. Each is a random token, bound to one host.
Each change is a takeover (S6). The plain name is always read-only.

**A2. Attach** makes a new token current, and removes all others. It returns after step 4. Unless forced, it is refused while any token has a live connection; safety doesn't depend on that test.
Each VM start needs one. Reopen, restore, revert and reset remove all tokens.
A restore of saved memory only **reserves** its token: the head's last writer stays that memory, and a restore is refused unless it is. A takeover whose sealed log has a write that its epoch didn't inherit makes the
reserved token the last writer in its own rename, and judges its command again after that. A boot on a disk that is marked saved reserves its token too.
From floor 2 the same rename notes any current token's write (**A7**, which no model checks). An undo of a start is then refused, and so is a handover to the incoming token if its wait was noted before.

**A3. Handshake.** Accept it only on the token's host, and bind the connection to that token for good. Nothing is written to the head.
After `attach --as NAME` the export is the constant `DISK@NAME`. It works only at the Unix socket, and means that host's token at the moment of the handshake.
First end the token's older connections, and drop their unnumbered writes. A `--multi-conn` token, for tools that never reconnect, keeps them.

**A4. Writes.** Number a connection's writes in order of arrival, and only while serving a head that names its token as current. Check at that moment. If the head names it so and you don't serve, take over.
While a write waits for a block's old content, a later one that shares no block with any waiting write may pass. The models have no partial blocks, so that is [simulated](../bugs/partial-write-holds-up-later-writes.md).
A connection whose token is gone stays open, answers FLUSH unless a reset, a revert or a reopen has come since, and fails reads and writes, waiting ones too, with EPERM.

**A5. Incoming.** `attach --incoming` adds the incoming token. It is refused if there is one already, if there is no current one, if the current one has the same host and NAME, or if `--from HOST` is not the current one's host.
Its reads and flushes are answered. So is a write of the bytes that are already there, which is not numbered. Its other writes **wait**, and don't hold up the connection.

**A6. Handover and detach** name a token, never a host or a NAME, so they may be late or repeated. Both do nothing if that token is gone.

- `detach TOKEN` removes that token and no other. An incoming one goes on waiting.
- `handover TOKEN` names the current one, removes it, and makes the incoming one current, if there is one. Run it only if the source has not run since it sent its memory, and never will.
- `handover --to TOKEN` does the same, but names the incoming one. It is for an operator who knows that about a source whose hook didn't.

There is no rollback: a source that runs again still has the disk.

## Not promised

- Noticing that etcd and the array have gone back together.
- Safety from a relay that reorders writes, or that reconnects with a live token after its client has given it up. Safety of `--multi-conn` with a client that repeats writes.
- Safety after a handover for a source that ran again.
- Safety when a copy whose token is gone is migrated, unless `--from` shows that it is on another host than the current one.
- Safety when a copy is started on a host where an earlier one still lives under the same NAME.
- That a saved memory image still matches the disk, or that what an incoming copy reads matches its memory once the source has run again.
- That a handover ever comes.
