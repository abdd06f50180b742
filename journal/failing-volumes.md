# One failing volume, and the host's other disks

## The problem

Any failed write made the host fence its session, and a new session restarts every pass. Each disk backed off by itself, so several
failing disks between them ended the session faster than a sound disk could finish one pass. On a full array it was worse: the
fence itself needed room, so the host had no session at all, and could not even overwrite blocks that were already allocated.

## Options

`corners/failing_volumes.rs` has 30 failing disks and a sound one with 1,000 scattered dirty blocks, for two simulated minutes:

| | sessions opened | the sound disk's dirty blocks at the end |
|---|--:|--:|
| End the session at each failure, as before | 596 | 1,000 |
| Chosen (da90cef), with writes of unknown outcome | 23 | 0 |
| Chosen, with writes that are refused | 0 | 0 |

The first row is da90cef with that one condition changed back.

R6 needs a fence only before *that disk* is written again. So a failure marks the disk, and the others keep the session. It is
changed when no pass is under way, at once the first time and then at most every 5 s. A write that fails for lack of room has
ended, so it needs no fence at all. A failed flush always does, since Linux reports the error only once.

Not built:

- *A session for each disk* would put 4,000 sessions in etcd, and a round trip before each disk's first pass.
- *Opening the next session before fencing the last* would spare the other disks the short pause between passes, at the price of
  two live sessions in every rule that mentions one.

## A wrong guess

We expected the planted bugs to be unaffected. But a pass now waits for its disk's earlier writes, which also hid
`OwnWritesOutstanding`, the takeover that doesn't wait for them. That bug now skips both waits.
