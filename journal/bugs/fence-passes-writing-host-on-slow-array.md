# fence-passes-writing-host-on-slow-array

**Found** by a model, as tester record. While the array is slow, `blockpool fence` succeeds for a host whose writer is alive and has a write in flight. A moment earlier it refused.

**Cause,** at f518cb3a. `ensure_no_writer_answers` in crates/blockpool/src/commands/hosts.rs gives the whole exchange 2 s (`ANSWER_WITHIN`), although it takes many requests to the array.
It refuses only on `StillWriting`. A time-out, or an error of the command's own mount, passes for a silent writer.
`wait_for_answer` in crates/array/src/fencing/asking.rs takes care not to count a slow mount as silence, and the outer time-out undoes that.

**Open,** and untried. The script of this name shows it.
