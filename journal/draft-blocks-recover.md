# An unreadable manifest beside a draft kept every disk down

**How it showed.** A release had been interrupted, and that disk's manifest failed each read. `recover` failed each time.

**Cause.** The step that settles drafts read the manifest by itself, and any error ended the command.

**Fix.** It reads manifests as the inventory does. If one is damaged or can't be read, the disk's name comes from its redo log. Nothing is replaced unless that name leads to the draft already.

**Test.** `draft-blocks-recover`.

**Cost.** If there is a draft, all manifests are read once more.
