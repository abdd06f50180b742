# task-takes-volume-during-restart

**Found** by a model, as tester guests. A Proxmox VM uses a volume that is named after a VM on another node. While its daemon restarts, a task on that node takes the volume.

**Cause.** The task's attach went ahead on silence, as only a start may.

**Fix.** Unless a VM of this node has the volume as a drive, a task needs the answer that it is unused.

**Test.** The script of this name.

**Cost.** Such a task is refused while the token's host is silent and not reported off.
