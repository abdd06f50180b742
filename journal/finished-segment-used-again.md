# A peer of an earlier segment ended although the last was used again

**How it showed.** A review suspected it, and a corner test reproduced it. A record had two segments, and the swap that was to drop both failed. The owner used the last again. The peer of the first
then ended without etcd, and a takeover would have needed it in order to use the writes in the last.

**Cause.** While the swap was open, the owner told all peers that it had finished with both. Only the peers of the last heard that it was used again.

**Fix** (R29). An owner that may yet get clients says so only of a record's one segment. And a peer that ends now leaves [a parting log](moving-disk-in-a-shutdown.md), so this mattered only where it couldn't save that.

**Test.** `a_peer_that_cannot_save_stays_for_an_earlier_segment_if_the_last_is_used_again`.

**Cost.** In that state, a peer that can't write to the array stays until its owner leaves too, or etcd is back.
