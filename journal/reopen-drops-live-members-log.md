# Reopen dropped the log of running hosts that it couldn't reach

**How it showed.** A disk's owner and peer were cut off from the other hosts and from the operator, but not from etcd. `disk reopen --all` lost their acknowledged writes, and no host had crashed.

**Cause.** A host that didn't answer the command counted as gone.

**Fix** (R28, `commands/roll_call.rs`). A member renews its lease, so it runs. Its log is not given up, and while any member is silent nothing is, since it may have a guest.
A paused daemon loses its lease, and so still counted as gone. But its machine takes a connection, which it would refuse if the daemon had ended. So its log is kept too.

**Tests.** `reopening::a_member_that_the_operator_cannot_reach_keeps_its_log` and `…may_have_a_guest`, and `reopening::paused_hosts_keep_their_log`.

**Cost.** One silent member holds up every reopen, until it answers, loses its lease, or the command is run where it can be reached. A daemon that hangs with a disk's log must be killed first.

**Left.** Hosts that answer no packet have [their own page](reopen-drops-cut-off-log.md).
