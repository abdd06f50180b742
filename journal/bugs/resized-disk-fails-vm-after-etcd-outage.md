# resized-disk-fails-vm-after-etcd-outage

**Found** by a model, as tester record. A disk is resized. A VM or a reader that then starts while etcd pauses is offered the old size, and gets only errors.

**Cause.** Without etcd a host guesses from the record that it saw last, and a resize told no host.

**Fix.** A resize gives the new record to every running host. One that doesn't answer within a second keeps the old one until it next reads etcd.
Serving a writer that was offered too little was rejected: a migration's destination would take the rest of the disk for zeros.

**Test.** The script of this name.

**Cost.** Each host looks at the disk once for each resize. Not measured.
