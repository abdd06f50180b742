# waiting-writes-hold-up-reads

**Found** by a model, as tester clients. With too few hosts, a guest that has more than 4 MiB of writes waiting gets no answer to any read either, even of cached blocks.

**Cause,** at f518cb3a. A connection's writes may hold `MAX_CONNECTION_BYTES`, which is 4 MiB (crates/daemon/src/clients/budget.rs), however much of the host's budget is free.
Beyond that, `Transmission::continue_write` pauses the whole connection, so later reads are never taken from the socket.

**Open,** and untried. The script of this name shows it.
