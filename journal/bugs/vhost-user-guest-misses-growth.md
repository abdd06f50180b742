# vhost-user-guest-misses-growth

**Found** by a model that tested the clients.

**How it showed.** A guest never learnt of a growth that came while its daemon stood still, or while it was saved.

**Cause.** One message of the command's was the only trigger. And a front end's question for the size counted as telling the guest, though a restored guest gets no interrupt for it.

**Fix.** The host looks at each writer's disk every 10 s, and at once when the command tells it. It raises the size once etcd's record has it too, since the next daemon may go by that. Only a question while the rings run counts as telling the guest.

**What is left.** QEMU 7.2 seems to pass on only a size that differs from the one that it has read at its start. A guest that it restores still misses the growth.

**Cost.** One look-up for each writer every 10 s, which its owner answers from memory. Each new device raises one configuration interrupt.

**Test.** `crates/vhost/src/tests/size.rs`, and the script of this name.
