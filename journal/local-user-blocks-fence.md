# Any local user could hold up a fence

**How it showed.** On a local or clustered file system, a user without rights locked a killed writer's pulse. That host's disks then couldn't be drained.

**Cause.** The lock shows that the writer lives. A descriptor for reading is enough to take it, and all could read the file.

**Fix.** The pulse is made with the mode 0600. Other hosts only ask for its size. The group gets no access, since it is that of the VMs (R31).

**Test.** `no_other_user_can_open_a_writers_pulse`, in `crates/array/tests/files/sessions.rs`, checks the mode.

**Cost.** None.

**What is left.** The pulse of a writer that an earlier version started keeps its mode until that writer is settled.
