# Trim of thin disk fills array

**Found by** a model, as tester `plain`.

**How it showed.** Without `fallocate`, a trim of an empty thin disk filled the array with zeros.

**Cause.** The whole range was written.

**Fix.** The range is read, and zeros are written only over blocks that have data. Zeros that are to be allocated are written only if the array can spare the room.

**Cost.** Such a trim reads its range first. It is still one request to the writer, however long.

**Test.** `regressions/fingerprints/trim-of-thin-disk-fills-array`.
