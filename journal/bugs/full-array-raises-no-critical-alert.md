# full-array-raises-no-critical-alert

**Found** by a model, as a tester. The array is full and guests hang. Neither BlockpoolArrayErrors nor any other critical alert fires, only warnings, although `status` is critical.
operations.md says that BlockpoolArrayErrors means a mount that is missing, full or failing (P199). A real ext4 shows the same.

**Cause.** Not traced. `blockpool_array_errors_total` doesn't keep rising, probably since a host sends nothing while it knows that there is no room, and the rule for free room is only a warning.

**Fix.** A critical rule, BlockpoolArrayFull, at the 8% from which `status` is critical.

**Cost.** Unlike `status`, it also fires for a large shared array whose last 8% would hold all disks.

**Test.** The script of this name, which failed before. alerts.test.yml has the rule.
