# A killed adoption beside a damaged memory, repeated without `--reuse-name`, made its image pass for the original

**How it showed.** A name's memory had been replaced by a copy of itself. `image adopt --reuse-name` was killed, and repeated without that option, as `status` advises. A late `upgrade` tied a clone to the new image,
and 3,997,696 of its 4,194,304 bytes read as that image's. A tester played the limit of [the fix for sound memories](killed-reuse-forgets-name.md).

**Promise.** P53, P50 and P6.

**Cause.** `make_usable` deleted a damaged memory before it made the new one.

**Fix.** It first makes a second, empty volume which says that the name has been used. A name with that is never marked as original.

**Test.** `known_issues/damaged-memory-makes-image-original`.

**Cost.** One small file for each name whose memory has been replaced.
