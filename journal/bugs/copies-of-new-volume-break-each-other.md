# copies-of-new-volume-break-each-other

**Found** by a model, as tester guests. Two Proxmox tasks copy a stopped VM that has not run since it was cloned, and one fails.

**Cause.** Its volume was activated before any configuration had it, and so with a token for one connection. Proxmox leaves that active.

**Fix.** Such a token allows several connections too, unless the volume's VM runs.

**Test.** The script of this name.

**Cost.** None is known.
