# forwarded-reads-drown-in-repeats

**Found** by a model that tested the network.

**How it showed.** Four backups read a running VM's disk through another host, and its owner sent each block four to six times. At 100 Mbit/s they all but hung.

**Cause.** A question was repeated after 250 ms and given up after 750, while its answer was queued. Nothing bounded what a host asked for.

**Fix.** A read, or a page of a log, is asked for again only once a later, small question has been answered. A host whose answers still arrive is not silent. Each owner has a window of 4 MiB, at which disks take turns, and a read that has met silence waits twice as long the next time. The owner now sends 804 MiB for 768. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** A lost question is repeated one round trip later. Reads through one owner get at most 4 MiB in each of its response times. They still share the lane of its writes, and delay those by a third of a second at 100 Mbit/s.

**Test.** The three tests of forwarded reads in `disk/tests/hosts/overload.rs`, and the script of this name.
