# Where the time goes in the whole cold storm

## The questions

Written before the run. The whole storm has not been played from a cold start [since 0.3.0](where-the-time-goes.md#earlier-runs-at-413b4366), whose slowest 1% waited 491 s and whose drain never ended.

1. With the lab's own images and empty hosts, how far are 4,000 desktops from the least wait that the machines could give? Where does the rest go, by the hosts' own measure: to the array, to other hosts, to peers or to their own host?
2. What does a stall of the array for 3 s cost at the peak, and what does a destroyed machine cost later on? Is every disk right afterwards, that machine's too?

One machine has neither the memory of 120 hosts of 8 GB, nor links between them. The smallest cluster that has both is sixty machines of 6 cores with two hosts each, one of 8 for the array, and three for etcd.
