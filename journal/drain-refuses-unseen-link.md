# A drain failed for a sound disk whose link the command couldn't follow

Found by a tester of the fix.

**How it showed.** A disk's name was an absolute link to a file on the array's file system, and the command's machine lacked that path. Hosts served the disk, but each `drain` called it removed or replaced.

**Cause.** [The drain's last look](drain-passes-lost-volume.md) allowed for a link that leads nowhere on this machine (R26) only if the pin was no hard link.

**Fix.** It allows for it with either pin, unless the file has no name left but its pin.

**Test.** `regressions/operating/drain-refuses-unseen-link`.

**Cost.** A link whose target was renamed looks the same, and passes if no write is left to apply. The hidden name still has all the content.
