# busy-helper-strands-reads

**Found** by a model that tested reads.

**How it showed.** A host's mount hung while its guests had a thousand reads open. Hundreds of those then waited for minutes, with the array idle.

**Cause.** A full helper dropped errands, and three drops counted as a failure. The request could then go on only as a hedge, of which a host makes two a second.

**Fix.** The asker counts its errands as a helper does, and queues those that wouldn't fit. A dropped errand is sent again for as long as the helper answers. A helper that has failed a request gets it again once it has answered a later one.

**Cost.** A host without a path has at most 128 reads at the array, and 43 for one folder. It had 256.

**Test.** `more_reads_than_a_helper_holds_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
