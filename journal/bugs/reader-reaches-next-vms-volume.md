# reader-reaches-next-vms-volume

Found by a model, as tester caveats.

**How it showed.** Proxmox gives a destroyed VM's number to the next. After a daemon's restart, a leftover reader of the old volume reads the new VM's data.

**Cause.** The plug-in used names again with nobody's word that they had no reader.

**Fix.** It asks the hosts, which note readers' processes. It passes over a name that has or may have one, and refuses a name that Proxmox dictates if it is known to have one. Never using a name again would break scripts that count on `vm-100-disk-0`.

**Test.** [The script](../../crates/lab/tests/regressions/stale_connections/reader-reaches-next-vms-volume).

**Cost.** One question to each host when a name comes again, and up to 5 s if one is silent.
