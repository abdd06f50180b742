# flushes-on-lost-path-fill-array

**Found** by a model, as a tester. The owner of a disk with durable-flush loses its path, and its guest keeps overwriting and flushing 8 MiB.
That disk of 16 MiB fills an array of 128 MiB to the last byte, and it stays full when the path is back. This breaks P29 and P37.

**Cause.** That of [resignations-fill-array](resignations-fill-array.md): each flush adds a rescue on top of the last, nobody cleans, and rescues take the cleaner's reserve too.

**Open,** and untried. The script of this name shows it.
