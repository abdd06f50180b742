# Losing etcd and one owner lost writes that its peer held

This page also covers `etcd-lost-and-owner-killed`.

**How it showed.** With N = 1, etcd was lost and one owner crashed. Its peer held every write, and `recover --abandon-hosts` lost them all.

**Cause.** Only an owner can log, and a peer needs etcd to become one.

**Fix.** The peer [saves its mirrors](etcd-lost-after-a-move.md), and takes no more appends, so a silent owner can't acknowledge anything later. A peer need never have seen the record, so each mirror knows
whether it is whole and which segment it follows.

**Tests.** `a_dead_owners_peer_saves_its_writes_and_they_outlast_a_second_loss_of_etcd`, and `corners/lost_etcd.rs`. The simulator checks the choice of logs at every swap, with up to three hosts silent.

**Cost.** That of saved logs.

**What is left.** `recover` counts silent hosts against N. It can't see that a disk had lost a holder before etcd went, and its message says so.
