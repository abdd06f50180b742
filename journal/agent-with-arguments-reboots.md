# A standard fence agent with an argument reboots the host that it is asked about

**How it showed.** `array.fence.command`, which is "the program and its arguments", was `["fence_dummy", "--status-file=…"]`, from fence-agents 4.12.1, with `supports_status = true` as the guide says for those agents.
A host was only paused. The agent switched it off and on again, and printed `Success: Rebooted`, which the daemon took for "on" (P41, and "blockpool never cuts a host's power"). By the code it does so again
every 5 s, from each daemon that waits. On a real host that destroys the writes in its memory, so a pause of a disk's holders can become a loss (P32). A tester of the fence agent found it.
It takes arguments that are enough to reach the device, such as `--ip`, `--username` and `--password-script` on a cluster of two. With too few, the agent fails and nothing is ever fenced.

**Cause.** `action=status` goes only to the agent's standard input. `process_input` in that project's `fencing.py` reads the command line *instead* of the input if there is any argument, and the default action is `reboot`.

**Fix.** A daemon refuses to start if `array.fence.command` has an option, and says where options go. Commands don't run such an agent. Adding `--action=status` would not be enough, since `plug` and the host's own
lines would still be unread, and the answer could be for another host. Other arguments stay allowed, for `sudo` or an interpreter: without an option an agent has no device to call.

**Test.** `regressions/operating/agent-with-arguments-reboots`, whose agent follows the same convention (`AGENT=…/fence_dummy` runs the real one), and `an_agent_that_may_cut_the_power_is_refused`.
Four tests that ran their agent by `sh -c` now run the same text from a file.

**Cost.** `sh -c` and `sudo -n` need a script. What a script does is the operator's word, as `supports_status` is, and the guide says that it must add no argument.
