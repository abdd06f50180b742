# image-delete-misses-idle-vm

**Found** by a model, as tester guests. After a daemon's restart, `image delete` removes the base of a running VM that has yet to reconnect.

**Cause.** Hosts noted only the clients of disks, and the command counted only connections.

**Fix.** They note the processes that read images too, and count those that live and have not hung up. A reader over TCP still counts only while it is connected, since nothing would show its end.

**Test.** The script of this name.

**Cost.** One small file for each process that reads an image. One that drops the image while it has no connection keeps it from deletion until it ends. The handshake's time is not measured.
