# A slow delete emptied a file that had another link

**How it showed.** A disk was a hard or symbolic link to a file that was to be kept. Its `disk delete` was paused and finished on another machine, and then emptied that file.

**Cause.** The cached pin of [the slow release](nfs-late-release-empties-disk.md). The one link that was left was the backup's.

**Fix.** The same, with the same cost and limit.

**Test.** `cached_names::a_delete_that_was_overtaken_leaves_a_file_with_another_link_whole`, for both kinds of link.
