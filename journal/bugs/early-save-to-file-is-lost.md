# early-save-to-file-is-lost

**Found** by a model, as a tester. The watching process is slow, and a VM is saved to a file just after its start. That file can never be restored.
That breaks P172. With a watcher that was not slowed, 8 such saves of 8 were restored.

**Cause.** A booting VM gets its first stamp from the watcher. `stamp_for_unstamped` (libvirt/save_file.rs) makes up for that only with a managed save.

**Open.** The script of this name shows it.
