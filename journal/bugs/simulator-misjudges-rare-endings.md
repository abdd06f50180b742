# The simulator misjudged rare endings

**Found** by a model, in a search of new seeds. In each the hosts were right.

| Seed | What it reported | Cause | Fix |
|---|---|---|---|
| 91001261 | A lost durable write | After the array had gone back, a reopen kept a living holder's log, whose mark was the folder's end. The check took the folder's end for the disk's whole state, and the kept writes for older ones | Only a disk with a home volume stays open in a reopen that gives its log up |
| 91002959 | A disk that is stuck | A dead host's rename landed after the faults had ended, and named two dead holders. The simulated operator had done its reopens already | It reopens a disk later too, if a dead host's late rename has made its head |
| 92003145 | A lost durable write | The last upkeep met a session that had been fenced long before, and failed. The home volume was then checked as if it had been drained. The write was in the folder | That upkeep is tried once more |

**Test.** `rare_endings_that_are_right_break_no_rule`. These seeds failed before, but any change to the core may take a seed past its ending. So the test now steers trials towards each ending, and plays them until one has reached it.
