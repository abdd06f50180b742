# slow-link-drowns-in-resends

**Found** by a model, as tester core. If a host's port falls back to 100 Mbit/s while guests write heavily, repeated messages crowd out new ones, and all its guests almost stop.

**Cause,** at f518cb3a. `Stream::tick` in crates/disk/src/state/stream.rs goes back after 0.3 s without an answer, and again each 0.3 s. `send` then queues all unanswered pieces once more, although TCP has lost none.
Each peer grants 4 MiB, which takes over 0.3 s here. The copies lengthen the queue, and so cause more copies. `Links::send` in crates/cluster/src/links/table.rs takes up to 128 MiB for each peer, and heartbeats wait behind that.

**Open,** and untried. The script of this name shows it.
