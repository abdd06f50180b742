# Where the time goes in the whole storm

## The question

Written before the run. 120 hosts of 8 GB don't fit on one machine, and one machine has neither links nor neighbours.

On a second morning with alike images, how far is the whole storm's wait from the least that the machines could give, and where does the rest go:
to the hosts' cores, to the links, to the array, or to waiting for the slowest host? Does logging keep up?

The smallest cluster that has the storm's memory is sixty machines of 6 cores with two hosts each, one of 8 cores for the array, and three of 1 for etcd.
