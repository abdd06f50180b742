# export-steps-back-from-stopped-peer

**Found by** a model, as what the fix of [export-steps-back-after-late-rename](export-steps-back-after-late-rename.md) leaves. The array holds a takeover's rename up, a holder is stopped, and an export ends at its rescue. Then the rename lands. No write is lost.

**Cause.** An export after an orderly shutdown must have every write, so it takes a stopped holder's rescue. Nothing on the array shows that a rename is under way.

**Open.** The script of this name shows it. The other page has the options that were weighed. A stopping holder could rename the head itself, which would make the late rename fail. That must work without etcd, so it changes S7 and needs the model first. It was not built.
