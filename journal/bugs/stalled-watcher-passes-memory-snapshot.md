# stalled-watcher-passes-memory-snapshot

**Found** by a model, as tester guests. A VM gets an overlay while etcd pauses. A snapshot of its memory then passes for a later save.

**Cause.** The watcher read no events while it waited for etcd.

**Fix.** An event interrupts that work, which is begun again afterwards.

**Test.** The script of this name, and `a_copy_of_the_memory_is_noticed_while_the_watcher_waits_for_the_cluster`.

**Cost.** None is known.
