# internal-snapshot-lets-boot-skip-auto-reset

**Found** by a model, while it fixed [the same for other snapshots](snapshot-lets-boot-skip-auto-reset.md). A crashed desktop that is booted from the XML that it had at an internal snapshot keeps the last user's data.

**Cause.** `prepare` gets the same arguments and XML for that boot as for a revert, and libvirt has stored no status yet.

**Fix.** At `started` the status file names the job: `start` or `snapshot`. If `prepare` has spared a used disk and the job is a start, the hook resets the disk and fails the boot, which then works when it is repeated.
The first guess was QEMU's `-loadvm`, but libvirt 11.3 doesn't use it. It still counts as a revert, for older versions, which was not run.

**Test.** The script of this name, and `a_boot_from_the_xml_of_a_snapshot_does_not_pass_for_a_revert`.

**Cost.** Such a boot needs a second try. Its first guest runs for as long as libvirt takes to call the hook.
