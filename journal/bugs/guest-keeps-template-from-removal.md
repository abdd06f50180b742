# guest-keeps-template-from-removal

Found by a model, as tester managers.

**How it showed.** Any guest can keep a Proxmox template from being freed, by writing a qcow2 header that names it into its own raw disk.

**Cause.** The search for overlays believed headers in volumes that are always raw.

**Fix.** The plug-in leaves Proxmox's volumes out of it. Every search passes over a disk that is deleted meanwhile.

**Test.** [The script](../../crates/lab/tests/regressions/proxmox/guest-keeps-template-from-removal).

**Cost.** None known.
