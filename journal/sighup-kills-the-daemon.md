# SIGHUP killed the daemon

**How it showed.** `kill -HUP`, or a closed terminal, ended the daemon with whatever it held. systemd takes that signal for a clean end, and didn't restart it.

**Cause.** Only SIGTERM and SIGINT had a handler.

**Fix.** The daemon ignores SIGHUP. Leaving would be safe too, but whoever sends it mostly means a reload, and would be left with no daemon.

**Test.** `a_hangup_does_not_end_the_daemon`.

**Cost.** A daemon that was started by hand outlives its terminal.
