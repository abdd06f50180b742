# second-drive-lets-reader-mix

**Found** by a model, as a tester. A QEMU has two read-only drives on one disk, and closes one after a daemon's orderly restart. If the disk is then reset, the other reads on in the new content with no error.
That breaks P64.

**Cause.** A process has one note for each export. One connection's goodbye cleared `is_awaited` for all of them (`Drop for Visit` in daemon/src/users/mod.rs).

**Fix.** A reader's note lists its connections, each by the client's end of the socket, which sock_diag(7) names. A hang-up ends only its own entry.
A new connection takes the place of one that was cut off only if the client has closed that socket, as QEMU does before it connects again. If all the old sockets are open, this is a new drive, and gets the present content.

**Not enough.** A mere count of connections. A drive that is opened after the restart passes for the idle one, and its goodbye frees that.

**Tests.** The script of this name, and later-drive-lets-reader-mix for the drive that is opened later.

**Cost.** One question to the kernel in each handshake at the Unix socket. A drive that is closed while it is cut off says no goodbye, and now counts although another drive has said one.

**Left.** The kernel shows no socket of another network namespace, and none without its module `unix_diag`. There only the count is known, so by the code the later drive still frees the idle one.
