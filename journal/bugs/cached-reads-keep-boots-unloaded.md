# cached-reads-keep-boots-unloaded

**Found** by a model that tested reads.

**How it showed.** While a host's guests made over 500 cached reads a second, that host never loaded a new image's boot.

**Cause.** Each hit put the loading off by 2 ms, and those added up. So did other hosts' asks, by 30 ms each.

**Fix.** Hits, and asks that the host can answer from memory, now only slow it: it keeps 25 ms in each 100. A first try kept one turn in 100 ms, and loaded only 39% of a small boot in 5 s. A boot along a trace, reads that need the array and a heavy writer still stop it. When all asks only slowed it, a host that pulled beside a neighbour's cold boot still lacked two thirds 15 s after that boot.

**Cost.** A busy host loads boots for a quarter of its time, beside its guests.

**Test.** `thousands_of_cached_reads_…` in `crates/pool/tests/pool/resident_boots.rs`, and the script of this name.
