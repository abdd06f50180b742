# resized-disk-fails-vm-after-etcd-outage

**Found** by a model, as tester record. A disk is resized. A VM or a reader that then starts while etcd pauses is offered the old size, and gets only errors.

**Cause.** Without etcd a host guesses from the record that it saw last, and a resize told no host.

**Fix.** A resize gives the new record to the hosts where the disk is attached. One that doesn't answer within a second keeps the old one until it next reads etcd.
That mends it for VMs. A reader on another host that has seen the disk before can still get the errors. Telling all hosts made that worse (resize-spreads-stale-size).
Serving a writer that was offered too little was rejected: a migration's destination would take the rest of the disk for zeros.

**Test.** The script of this name.

**Cost.** Those hosts look at the disk once for each resize. Not measured.
