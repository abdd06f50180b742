# crash-in-backlog-outgrows-peers-memory

Found by a model that tested the limits of memory and room.

**How it showed.** One host fell silent amid a backlog. Its peer passed `host.memory` and 64 MiB within two seconds and was killed, which lost 269 MiB.

**Cause.** In a backlog every spare copy is due at once, and each compressed 64 MiB without a grant, [like a rescue](shutdown-in-backlog-outgrows-memory.md).

**Fix.** The same grant. A spare copy also keeps its blocks pinned until it ends. It held them anyway, and those that the mirror let go meanwhile were counted nowhere.

**Test.** `crates/lab/tests/regressions/memory/crash-in-backlog-outgrows-peers-memory`, and the same test of the store.

**Cost.** As for rescues. A peer regains the room of a log only once its spare copy has ended or become needless.
