# A dead destination's write lands if the source's host answers neither time (open)

**How it shows.** The source's host is paused during the handshake of a destination behind a TCP relay. It wakes, the destination is killed in its first write, and the resumed source writes and flushes. That host then crashes,
and the dead write replaces the source's. No partition is needed. Found by a tester of [the tally](dead-destination-writes-late.md#what-is-left), whose author had named the hole.

**Promise.** P16.

**Cause.** Silence twice passes for a host that has been dead all along.

**A fix to try.** After silence at the handshake, have this host counted and take the disk over before the handshake ends.

**Test.** `known_issues/silent-source-is-overwritten` is expected to fail.
