# neighbour-lets-tcp-reader-mix

**Found** by a model, as tester newvms. A reader over TCP still reconnects into a reset disk's new content with no error, if any other tool on its machine has opened that name first, as `qemu-img info` does.

**Cause.** All readers of one address share one note. The other tool gets the errors that are meant for the first, and its hang-up (`Stage::Departed` in daemon/src/users/mod.rs) removes the note. The first is then new to the daemon.

**Open.** The script of this name shows it.
