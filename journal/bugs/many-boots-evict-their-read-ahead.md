# many-boots-evict-their-read-ahead

**Found by** a model that tested storms. 24 desktops booted on a host that had room for only a part of their boots. It fetched 1,120 MiB ahead, of which they read a fifth, and they waited for 957 MiB.

**Cause.** Each guest had a quarter of probation fetched ahead, however many guests there were. Blocks left probation in the order in which they came, whether or not they had been read.

**Fix.** The guests that follow a trace share the room, and a block's probation begins when it is read. [The journal](../read-ahead-that-is-read.md) has the options.

**Tests.** `many_guests_share_a_hosts_room` and `what_was_fetched_for_a_slow_guest_outlasts_what_fast_ones_have_read` in crates/pool, and outside CI the script of this name. Its guests now wait for 8 MiB.

**Cost.** During boots, up to half of the room for copies holds blocks that have not been read.
