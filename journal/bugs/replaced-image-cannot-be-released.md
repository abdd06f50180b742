# replaced-image-cannot-be-released

**Found** by a model, as a tester. Another file has been renamed over an image's. `image release` used to keep the content as `NAME.ID`. It now refuses, and says to copy the file and delete the image, which deletes the only copy of that content.

That breaks P148. It came with the fix of [changed-image-is-released](changed-image-is-released.md).

**Cause.** `remove_unless_needed` asks only whether some file has the name, and adds the advice for a changed image to every failure of the check.

**Fix.** The check is made only while the name leads to the image's own file.

**Cost.** A replaced image is kept unchecked, under the name that the release gives.

**Test.** The script of this name.
