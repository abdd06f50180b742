# fence-passes-writing-host-on-slow-array

**Found** by a model, as tester record. While the array was slow, `blockpool fence` succeeded for a host whose writer was alive and had a write in flight.

**Cause.** The command gave the whole exchange with the writer 2 s, and took a time-out or an error of its own mount for silence.

**Fix.** It goes on only if the protocol itself finds the session fenced or its writer silent. A writer whose marks are missing or damaged can't answer, and counts as silent.

**Test.** The script of this name.

**Cost.** Fencing a host that is off takes the whole grace, of at least 2 s, and waits while the array hangs.
