# A newcomer that waited for etcd stopped a guest's second connection

**How it showed.** A guest had two connections, and had written through one. etcd was down, and another program's first write waited for it. The guest's first write through its second connection then waited too (P44).
Nothing was lost or wrong. It came with [the queue of first writes](relay-overwrites-earlier-connection.md), and a tester of that fix found it.

**Cause.** A first write queued behind every earlier one, also another client's that waited to be counted. Had it gone ahead, it would have closed the newcomer, whose end took the shared count from every idle connection.

**Fix.** First writes go in the order of their coming only within a client. Another client's is dropped if this one goes ahead of it. A writer's end takes the count only from its own client's connections, since no others share it.

**Cost.** None.

**Test.** `regressions/clients/newcomer-stops-second-connection`.
