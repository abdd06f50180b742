# lifecycle-action-skips-auto-reset

**Found** by a model, as a lead in the code, and shown by the model that fixed it. `virsh set-lifecycle-action` makes a running desktop restart at its poweroff. The next user gets the last one's data.

**Cause.** That setting hides shutdowns from the hook, and only a boot refused it.

**Fix.** The watcher sets it back within about a second, and says so in the system's log.

**Test.** The script of this name, and `a_running_desktop_is_not_left_to_restart_at_its_poweroff`.

**Cost.** None is known.
