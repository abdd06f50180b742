# refused-write-is-answered-too-soon

**Found by** a model, as the tester `guests`. libnbd lost its connection when a large write was refused.

**Cause.** The error was sent before the write's data had been taken, which libnbd takes for a server's bug.

**Fix.** It is sent once the data has been skipped.

**Test.** The script refused-write-is-answered-too-soon.

**Cost.** None.
