# full-link-carries-each-block-many-times

**Found** by a model that tested boot storms.

**How it showed.** Behind 200 Mbit/s, the link carried 457 MiB and the array sent 600 while the guests read 115. A read waited 20 s.

**Cause.** Every open ask was repeated each 0.3 s, and answered again. Pongs queued behind those answers, so homes seemed to lag, and others read the array. Prefetches took half of what was left.

**Fix.** Asks wait at their own host, behind a window, and are repeated only once a later ping has been answered. While they wait, guesses are dropped, second asks are held back, and prefetches get one part in nine. The guests now read 446 MiB of 458, and a read waits 2 s. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** On a link that is full, homes that stand still are passed by after up to 0.9 s, and not 0.4 s. With round trips over 50 ms, a host gets 2 MiB in each.

**Test.** `a_full_link_carries_each_block_once` in `pool/tests/pool/overload.rs`, and the script of this name.
