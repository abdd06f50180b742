# The storm against the bare array, for the README

The README gave only ratios to 0.3.0, which tell a newcomer nothing. The last figure for the bare array was [of 0.1.0's time](measuring.md), and had the lab's own images.
So `storm-small` was played again at dc5e0330, with alike images and varied boots, as the whole storm is. [The benchmarks](../docs/benchmarks.md#against-the-bare-array) have the commands.

| | seed | p99 wait, s | Median wait, s | Last desktop ready, s | Array ops |
|---|--:|--:|--:|--:|--:|
| The bare array | 1 | 1,115 | 1,084 | 1,142 | 3,043,349 |
| | 2 | 1,117 | 1,086 | 1,144 | 3,047,754 |
| | 3 | 1,116 | 1,086 | 1,143 | 3,045,038 |
| Cold | 1 | 6.04 | 0.55 | 58.3 | 84,723 |
| | 2 | 6.69 | 0.55 | 58.5 | 83,256 |
| | 3 | 5.95 | 0.65 | 58.5 | 83,049 |
| A second morning | 1 | 0.66 | 0.51 | 58.2 | 63,377 |
| | 2 | 0.63 | 0.48 | 58.3 | 62,308 |
| | 3 | 0.69 | 0.51 | 58.4 | 62,680 |

No run had a wrong byte or an error. The runs through blockpool were made in turn on an idle machine.
The bare array's three ran side by side on a very busy one, since each takes 19 minutes. That doesn't show in them: 3,045,000 ops at 2,667 a second take 1,142 s, which is what they took.

**The gain is so large because the array is twenty times too slow for this storm.** That is the premise of the project, and the factor says little about another array.
Nor do the small storm's waits carry over to the whole one. A desktop replays a sixteenth of a boot here, and its writes cross no real network. So the chart shows the whole storm too, although nobody has played that on the bare array.

The chart's scale is linear, on which blockpool's bars nearly vanish. A logarithmic one would show them, and hide the point.
