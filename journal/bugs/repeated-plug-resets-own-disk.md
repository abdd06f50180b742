# repeated-plug-resets-own-disk

**Found** by a model, as tester guests. A running VM's auto-reset disk is unplugged. After a plug that libvirt refuses, the next one resets it.

**Cause.** The first plug took the VM's earlier token out of the ledger, and only that said whose disk it was.

**Fix.** The token stays there until a plug has succeeded.

**Test.** The script of this name, and `a_refused_plug_does_not_cost_a_vm_what_it_has_written`.

**Cost.** None is known.
