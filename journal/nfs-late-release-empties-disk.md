# A slow release emptied the released disk

**How it showed.** On NFS a `disk release` of a linked clone was paused, and a second run on another machine finished it. When the first went on, the released file had 0 bytes.

**Cause.** A delete empties a file whose only link is its pin, to give the space back, and a release deletes its draft in that way. The slow run still found the
draft's pin in its client's name cache, and the server said that the file had one link. That link was the released disk's name.

**Fix.** `Pin::empty_if_linked_only_as` counts the links, makes the client look names up anew, and empties the file only if each of its own links is still there (R31).
That also covers the emptying on a full array, which allowed for two links without checking that the second was still the volume's name.

**Test.** `cached_names::a_release_that_was_overtaken_leaves_the_released_disk_whole`, on the slow mount. The case of the full array has no test of its own.

**Cost.** Up to four more requests for each volume that is deleted.

**What is left.** The client notices the change by the folder's time or change counter. A server on which two changes can leave the same value could still mislead it.
