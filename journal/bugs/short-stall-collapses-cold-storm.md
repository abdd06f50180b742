# short-stall-collapses-cold-storm

**Found** by a model that tested boot storms.

**How it showed.** The array stood still for 3 s in a cold storm. From then on 8,000 ops served about 300 reads, for as long as the storm lasted.

**Cause.** After 2 s every asker read a page itself, although its home had said that it was waiting for the array. That kept the queue above 2 s.

**Fix.** The home keeps saying so, and the asker waits. It tries one overdue page at a time itself, and takes a home for cut off only if the array has answered its own reads meanwhile. The same 8,000 ops now serve 14,800 reads. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** A small message every half second for each ask that waits. A lost answer to a delayed ask is noticed after 1.2 s, and no longer after 0.3 s.

**Test.** The four storms in `pool/tests/pool/overload.rs`, and the script of this name.
