# A dead destination's write landed if its handshake fell into an unfinished takeover

**How it showed.** One destination's host is counted, and crashes before it has sealed the source's. A second destination connects through a TCP relay, and is killed in its first write. The resumed source writes and flushes,
and the dead write replaces that. The source's host is well throughout. Found by a tester of [the tally](dead-destination-writes-late.md#what-is-left), whose author had named the hole.

**Promise.** P16.

**Cause.** Only the host that was last counted was asked, but the former owner commits until it is sealed.

**Fix** (R10). While the record is recovering, the owner that wrote its segments is asked too, at both times. Each of the two must say what it said before.

**Test.** `regressions/clients/handshake-amid-takeover`. It shows nothing on a machine so slow that another host ends the takeover first.

**Cost.** During a takeover, a TCP handshake and its first write each wait for two hosts in turn, so for up to 20 s if both are silent.
