# A waiver ended while the older note still named its witness

**How it showed.** A tester of [the fix that ends waivers](waiver-outlives-its-block.md) found it, and it was new with that fix. A reopen gave up a rotten block, and then a bit of the newest note went bad.
The disk waited again for that block.

**Cause.** The waiver ended after one note, and a reader falls back on the other.

**Fix** (R34). It ends after two.

**Test.** `known_issues/waiver-ends-before-older-note`.

**Cost.** One more note after such a reopen.
