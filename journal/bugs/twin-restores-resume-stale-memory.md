# twin-restores-resume-stale-memory

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** Two `virsh restore` commands at once get a stale save file past the hook. The old memory runs on the changed disk, and writes to it.

**Cause.** Both restores shared one note, and the `prepare` that found none assumed a start.

**Fix.** Each restore's own XML carries its announcement. `started` also refuses a QEMU that loads memory with none.

**Test.** `libvirt_hook::saves::of_two_restores_at_once_neither_passes_for_a_start`. The script of this name needs real libvirt.

**Cost.** libvirt logs a restored VM as tainted by a hook.
