# Losing etcd in a move lost writes if the ring had just restarted

**How it showed.** etcd was lost while a disk moved, just after its ring had restarted. `recover` refused, and `--abandon-hosts` lost the last writes. A test asserted the refusal.

**Cause.** The new owner could only write a provisional batch, in room that both notes left free. After a restart there is none.

**Fix.** It [saves its log](etcd-lost-after-a-move.md) to a new file, and writes nothing to the ring.

**Test.** `so_it_is_if_the_ring_has_just_restarted` in `corners/lost_etcd.rs` replaces that test, and reads every write back.

**Cost.** That of saved logs.
