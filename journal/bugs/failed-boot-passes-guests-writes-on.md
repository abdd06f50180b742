# failed-boot-passes-guests-writes-on

**Found** by a model that tested the managers' connectors.

**How it showed.** etcd went away as a saved desktop booted afresh. libvirt killed the guest a minute later, and the next boot found what it had written.

**Cause.** `started` failed the start of a guest that ran already. The undo then marked the disk as unused, and nobody asked whether the token had written.

**Fix.** Hosts refuse to undo a token that has written (A7), and it is retired instead. `started` notes that the guest runs before it asks etcd, and leaves what fails to the watcher. [The decision](../only-the-log-knows.md) has the options.

**Cost.** One bit of the head. Below floor 2 only the second part holds.

**Test.** `a_failed_boot_that_has_written_is_not_undone`, `a_start_is_undone_only_if_it_has_not_written`, and the script of this name.
