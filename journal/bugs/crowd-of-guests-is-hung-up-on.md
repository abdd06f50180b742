# A crowd of VMs was taken for a flood

**Found** by a model, as tester clients. Over 512 clients connected while etcd paused, and the surplus were hung up on. `many-clones-outgrow-memory` has 528 clients, and failed twice on a busy machine. Those runs left no logs, so this is only their likely cause.

**Cause.** A listener has 512 places for handshakes. With all taken, the oldest gave way after 0.5 s, also if it was waiting for the host.

**Fix.** On the Unix socket, whose backlog drops nobody, only the time that a caller keeps the host waiting counts. Its first lookup is excused. The first to give way must have dawdled for 5 s, and while a flood lasts for 0.5 s.
More places would break the limit on memory. Hanging up on nobody while handshakes keep ending would let a flood lock others out.

**Test.** The script `crowd-of-guests-is-hung-up-on`, and `floods::no_vm_of_a_crowd_is_hung_up_on_while_the_host_is_slow_to_find_its_disk`.

**Cost.** Behind a new flood on that socket a VM waits 4.5 s longer. NBD over TCP is as it was.
