# An interrupted free pins its template

**Found by** a model, as tester `guests`.

**How it showed.** After a killed free, Proxmox no longer listed the volume. Its template could not be freed, and its name not be allocated.

**Cause.** The plug-in cleared only claims that were being made, and Proxmox never repeats a free.

**Fix.** Freeing a template, and allocating a given name, first finish such a delete.

**Cost.** None. Until one of those comes, the volume keeps its room, and `status` shows the command that frees it.

**Test.** `regressions/proxmox/interrupted-free-pins-template`.
