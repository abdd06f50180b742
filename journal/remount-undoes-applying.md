# After a new mount, a disk that kept moving never drained

**How it showed.** The array had been mounted anew once, long before. A disk that moved every 2 s had not drained after 120 s, where it takes 20 s otherwise.
The mount's torture failed on this now and then.

**Cause.** A new mount may be a copy that has the whole chain, but lacks what the writer has applied. So a host that had ever seen a new mount believed no
bookmark, and each move began the applying afresh.

**Fix.** No copy has a header that was written after it was mounted. A handover now says how old the bookmark's last header is at most, and the new owner believes the
bookmark if its own mount is older. It has to find that header anyway (R17). Only spans of time are compared, from before the seal was asked for, and the age is taken
a sixteenth longer. An owner that writes no batch passes the age on only if it believed the bookmark itself.

**Tests.** In `crates/log/tests/corners/moves.rs`: `applying_goes_on_too_if_the_array_was_once_mounted_anew` fails without the fix.
`a_host_that_has_mounted_a_copy_since_the_last_batch_does_not_believe_what_was_applied` fails if every bookmark is believed.
On real processes the drain took 27 s, both before and after a new mount.

**Cost.** A field in the answer to a seal (protocol 13).
