# A power cut amid `disk write-through on` made a reopen give up sound writes

**How it showed.** The power was cut while the command waited for its last drain, and one header of the redo log was lost. `disk reopen` then took over none of the sound writes behind that header, and 64 KiB that had been durably flushed were gone.
Without the switch it kept them. The reopen does say that the disk may be a mix. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** R32 and power-cuts.md: the new redo log takes over the writes that are sound. P34, which the guide waives for a disk with a new redo log.

**Cause.** `find_heritage` in `commands/reopen.rs` took `record.write_through` for proof that the volume has every acknowledged write. The record has the setting before the drain that makes this true.

**Fix (R18).** The swap that switches the setting on also puts a random number in the record, `unfinished_switch`. The command clears that once its last drain has ended, unless a later switch has
replaced it. While it is there, a reopen takes the sound writes over. Always taking them over would expose every disk in this mode to [another bug](salvage-undoes-unnoted-writes.md).

**Test.** `switch-costs-sound-writes`.

**Cost.** One more field in the record, and one more swap for the command. If it is interrupted and not repeated, a reopen treats the disk like one without write-through.

## With etcd lost as well

**How it showed.** The same 64 KiB were given up after `recover`, in `recovered-switch-costs-sound-writes`.

**Cause.** The manifest had the setting, and didn't say that it was unfinished.

**Fix (R18).** The manifest says so, and `recover` gives the record a new number. The command writes one more manifest once it has cleared the record's. A setting that only the manifest has is kept as unfinished when that is mended.

**Test.** `recovered-switch-costs-sound-writes`, which was expected to fail.

**Cost.** One more manifest for each switch. The field is there only during a switch, and earlier versions ignore it, so the format keeps its number.
