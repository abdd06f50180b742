# evacuate-misses-idle-vm

**Found** by a model, as tester guests. After a daemon's restart, `evacuate` without `--disconnect` ends it under a running, idle VM.

**Cause.** It counted only connections.

**Fix.** It also counts the living processes that have yet to reconnect.

**Test.** The script of this name.

**Cost.** None is known.
