# interrupted-resize-fails-later-vm

**Found** by a model, as tester newcore. A resize was once interrupted. A VM that later starts while the array is slow gets an I/O error for every request, and `status` says OK.

**Cause.** A disk that takes over 0.5 s to describe itself is offered with the size in etcd's record (`find_disk` in crates/daemon/src/catalog.rs).
`check_size` (crates/disk/src/procedures/requests.rs) then breaks the connection for good. Neither an attach nor a handshake that has seen the true size mends the record, so the trap stays.
By the code, a migration's destination would meet the same. That was not run.

**Fix.** A host has the disk describe itself as soon as it hears of an attach. If that or a handshake shows another size than the record has, it mends the record.
A first fix kept the size only in memory, and missed restarts and smaller sizes (interrupted-revert-leaves-old-record). The guess is still wrong if the array stalls between the attach and the description.

**Test.** The script of this name.

**Cost.** One look-up in the background for each attach. Not measured.
