# rejoin-discards-hosts-configuration

Found by a model, as the tester of a site's set-up.

**How it showed.** A forgotten host that joined again lost its domain. Both copies of a write were then in one rack, whose power cut lost flushed writes.

**Cause.** `Machine::plan` built the configuration from options and defaults alone.

**Fix.** It starts from the machine's `[host]` section, and changes only what options name. Ports follow a new address. The settings that all hosts share still come from the invitation.

**Test.** `crates/lab/tests/regressions/site/rejoin-discards-hosts-configuration`.

**Cost.** A former host whose file can't be parsed is refused until that is mended or moved. Comments in the file are not kept.
