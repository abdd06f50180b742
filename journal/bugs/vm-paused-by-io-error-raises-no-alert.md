# vm-paused-by-io-error-raises-no-alert

Found by a model that tested the operator's commands.

**How it showed.** A VM with `rerror=stop` read a damaged block and stayed paused. No alert fired.

**Cause.** BlockpoolRequestErrors needed errors for two minutes, and a paused VM has only one.

**Fix.** Hosts export `blockpool_disks_with_failed_reads`, which lasts ten minutes, and the rule looks at that too.

**Test.** `crates/lab/tests/regressions/troubles/vm-paused-by-io-error-raises-no-alert`, and a case in `packaging/monitoring/alerts.test.yml`.

**Cost.** The alert ends after those ten minutes, also if the VM is still paused.
