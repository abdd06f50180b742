# An agent that couldn't start meant that the host was off

This page also covers `silenced-agent-means-off`.

**How it showed.** The agent's script was moved. Python exited with 2, a paused host was fenced, and its write landed on drained data.

**Cause.** The code 2 alone meant off. Shells and Python give it for a script that is missing or has a syntax error.

**Fix.** The agent's output is kept, and logged. The code 2 counts only if it printed the line `Status: OFF`, as the fence-agents do (R31).
At first silence counted too, but a wrapper that discards a broken script's complaint is silent. Asking the agent about the asking host as well would double
the calls to the BMCs, and miss an agent that fails only once, or only for one host.

**Test.** `a_code_2_that_comes_from_the_agents_interpreter_does_not_mean_off`, in `crates/array/tests/agent.rs`, and the known issues' script `silenced-agent-means-off`.

**Cost.** An agent that answers by its code alone, or prints something else, fences nothing until it is changed. The log says what it must print. The tests' own agents now print the line.
