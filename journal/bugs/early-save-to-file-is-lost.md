# early-save-to-file-is-lost

**Found** by a model, as a tester. The watching process is slow, and a VM is saved to a file just after its start. Its restore is refused until the operator runs the `confirm-save` that the refusal prints.
That breaks P172. With a watcher that was not slowed, 8 such saves of 8 were restored.

**Cause.** A booting VM gets its first stamp from the watcher. `stamp_for_unstamped` (libvirt/save_file.rs) makes up for that only with a managed save.

**Open.** The script of this name shows it. Nothing in such a file tells it from an earlier unstamped one of the same VM, and libvirt has closed it when it calls the hook.
A boot's calls can't change the XML, so the stamp can't come sooner. Going by the file's time was weighed and not built: a fresh copy of an older file would pass, and corrupt the disk.
