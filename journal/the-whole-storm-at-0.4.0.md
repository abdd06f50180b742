# The storm on separate machines, at 0.4.0

## The questions

Written before the runs. [The last ones](the-whole-storm-against-0.3.0.md) left these open.

1. After two minutes in which the array's link was too narrow, some hosts logged almost nothing for minutes more. Does logging recover with the new floor? The storm and the faults are the same as then.
2. With the lab's own images, whose boots don't all fit on a host, what do the slowest 1% wait on a second morning, in turn with 0.3.0? The target is a ratio of 0.5.
3. And after a cold start? The target is 0.8.

One machine has neither the memory of 120 hosts nor a link that they all fill. The smallest cluster that has both is sixty machines of 6 cores, one of 8 for the array, and three of 1 for etcd.
To afford five runs, each is only a part of the storm, at the whole storm's rate.
