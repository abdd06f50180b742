# A crash of the array left a released volume hollow

**Found** by a model, as tester operator. The array lost its unflushed writes during a release, and was back at once. The release succeeded and deleted the folder.

**Cause.** A command's writes have no session. After a crash they went on through the new mount, and the one flush at the end succeeded.

**Fix.** `Filling` notes a hash of each write, flushes, and reads them all back. A release, an import, `image create` and every index go through it.
Failing the flush after a change of mount would have cost no reads. But it needs every back end to notice every crash, and the read-back needs nothing of them.

**Test.** The script `array-crash-empties-released-volume`.

**Cost.** These commands read once more what they have written. Holes are not read. Not measured.
