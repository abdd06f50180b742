# Sound compressed images were refused

**Found by** a model, as the tester `tools`.

**How it showed.** A gzip file with padding, and one from `zstd --long=28`, were called unreadable.

**Cause.** The gzip library took zeros for another member. zstd's decoder kept its default limit.

**Fix.** Zeros may follow the last member, and a window may have 2 GiB.

**Test.** The script [sound-compressed-images-are-refused](../../crates/lab/tests/regressions/lone_bugs/sound-compressed-images-are-refused).

**Cost.** An import takes as much memory as the file's window.
