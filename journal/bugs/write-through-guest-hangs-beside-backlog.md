# write-through-guest-hangs-beside-backlog

**Found** by a model that tested the overload.

**How it showed.** Beside two heavy writers, a write-through write of 4 KiB waited for 36 to 130 s, and so did the drain of a small disk. Cleaning starved too.

**Cause.** Each request of an awaited write-back counted as 5 s old, and so waited until the whole backlog was logged.

**Fix.** Awaited write-backs, commands and upkeep have [shares](../a-share-for-each-class.md) of their own. The write now takes 2 s on an array of 150 ops a second.

**Cost.** Upkeep takes up to a seventeenth from a backlog, or a fifth for a folder beyond its bound, and an awaited write-back a third.

**Test.** `a_light_guest_is_answered_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
