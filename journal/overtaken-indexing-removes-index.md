# An `image index` that was overtaken removed the other run's index

**How it showed.** In `interrupted_commands`, `image index` was paused while it made the index's volume, and a second run finished. The first then woke and failed, and reads of the image waited for an index that was gone.

**Cause.** Both runs use the same identity, and a failed attempt to make a volume removes whatever has that. It did no harm while hosts [did without a missing index](changed-image-served.md).

**Fix.** The run tries once more, and then writes the whole index again.

**Test.** The series `image index NAME (Paused)`.

**Cost.** If the index's volume can't be made, the command tries a second time before it fails.

**What is left.** Uncached reads wait while the late run writes. If that is killed too, they wait until `image index` is run again, and `status` says so.
