# reopen-denies-what-it-has-done

**Found by** a fixer who looked for the cause of a failure on NFS in CI. The scene `the_whole_site_loses_power` failed in a machine that was slowed down and paused at random.

**How it showed.** `disk reopen` failed with "disk layered has changed meanwhile", although nobody else had used the disk. For a plain disk it then also skips the drain that makes its volume whole.

**Cause.** A command is sent again if its connection breaks, or its host's membership lapses. The hosts' logs show such lapses. The first reopen had changed the head by then, so the host refused the second one.

**Fix.** After that refusal the command reads the head. If the content has begun anew since the head that it surveyed, the disk has been reopened, and the command goes on. Any other change is refused as before.
Another operator's reopen or reset in that moment passes for its own. This command has given up nothing then, and the disk no longer waits.

**Test.** `regressions/in_use/reopen-denies-what-it-has-done`, which loses the answer and gives the same message without the fix.

**Cost.** One read of etcd after a refusal.
