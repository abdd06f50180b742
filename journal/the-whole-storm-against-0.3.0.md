# The whole storm, in turn with 0.3.0

## The questions

Written before the runs. [The earlier runs](where-the-time-goes.md) each had other machines, so none gives a ratio.

1. On a second morning with alike images, what do the slowest 1% of 4,000 desktops wait with 7acca02a, and with 0.3.0 (413b4366) on the same machines? The target is a ratio of 0.25.
2. What does [polling](polling.md) cost there, and does the drain still fill etcd's machines of one core?
3. Over vhost-user, who stalls when a machine is destroyed, and are its disks whole? Does logging recover after two minutes in which the array's link carries less than the storm writes?

120 hosts of 8 GB don't fit on one machine. The smallest cluster that holds them is sixty machines of 6 cores, one of 8 for the array, and three of 1 for etcd.
