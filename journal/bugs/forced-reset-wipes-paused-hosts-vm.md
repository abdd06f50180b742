# forced-reset-wipes-paused-hosts-vm

Found by a model, as tester caveats.

**How it showed.** While the operator resets a dead host's desktops with `--force`, another daemon pauses for four seconds. Its running, connected VM's disk is wiped too.

**Cause.** `--force` meant both that a token is stale and that every silent host is dead.

**Fix.** It now means only the first. See [who uses a disk](../who-uses-a-disk.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/forced-reset-wipes-paused-hosts-vm).

**Cost.** A dead host must be reported off before its desktops are reset by force.
