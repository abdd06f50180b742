# passing-read-error-becomes-zeros

**Found** by a model that read the code. A volume's reads began to fail in the middle of an export or a restore with `--skip-bad-blocks`. The command succeeded, with zeros for over 2,000 sound blocks, which it named as lost.

**Cause.** One failed read was taken for a bad sector.

**Fix.** If any read has failed, the whole disk is read again, and the command fails unless the same blocks fail. A failure that has passed fails fewer, and one that lasts fails more. `image create` does the same.
Trying each read again for some seconds was rejected: each real bad sector would cost that time, and a longer failure would still give zeros.

**Test.** The script of this name.

**Cost.** A disk with a bad sector is read twice. Files on a drive whose sectors fail only now and then must be copied first.

**What is left.** A file of which nothing can be read in either reading looks like one that is lost, and its blocks are given up and named.
