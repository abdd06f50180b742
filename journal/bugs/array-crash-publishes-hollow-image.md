# A crash of the array left a new image hollow

**Found** by a model, as tester operator. `image create --from-disk` succeeded, and the image lacked all that was copied before the crash.

**Cause.** As in [the release](array-crash-empties-released-volume.md).

**Fix.** The same. An import has it too, although a script for that showed no loss without it: there the next write met a stale handle, and failed.

**Test.** The script `array-crash-publishes-hollow-image`.

**Cost.** One more reading of the image.
