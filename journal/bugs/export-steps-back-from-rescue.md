# export-steps-back-from-rescue

**Found** by a model, which read the code. An export had a write from a peer's rescue. The owner then returned and replaced that peer, and a later export lacked the write.

**Cause.** An export ends at a whole rescue, and a takeover preferred a living holder's log, whose mark is earlier.

**Fix.** A takeover that has sealed a holder goes on from a sound rescue, if there is one. An export that has ended at a rescue looks at the head again before it succeeds. See [the decision](../what-has-counted.md).

**Test.** The script of this name.

**Cost.** One listing in a takeover that inherits writes or seals a peer, beside the look at its mark. On a hanging path that takes up to 5 s.
