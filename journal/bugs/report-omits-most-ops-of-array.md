# report-omits-most-ops-of-array

**Found** by a model that tested the operator's tools.

**How it showed.** On a mount, `report` said that the array had got 310 ops, while the array had counted 1,791. So *Saved* and the array's peak were too good, and so was `blockpool_array_ops_total`.

**Cause.** The daemon counted one op for each operation of its host. On a mount many take several requests, and the polling of the marker, the notices and the fence marks was not counted at all.

**Fix.** The file back end counts at its system calls, as a client of NFS would send them (`array/src/files/requests.rs`). The same scene now gives 1,574 of 1,793. The writer process is counted by its daemon: its writes, and one look for each 400 ms.

The kernel's own count in `/proc/self/mountstats` was not used. It exists only for NFS, and includes every other program that uses the mount.

**What is left.** Look-ups that miss the client's cache are not counted, nor a few rare steps such as making a volume. Neither is what a command does on the array itself, as the manual now says. Real NFS was not measured.

**Cost.** Two atomic additions for each request to the mount.

**Test.** The script of this name, and in CI `the_arrays_ops_include_what_a_mount_is_asked_…`.
