# Nothing costs hosts times disks

## The question for a machine of its own

On a shared machine at a load of 100, 140 daemons ran in two cells, and their start already cost 50 memberships. So it can't answer these:

1. With 1,000 daemons under faults, does each host have the memory, CPU, links, etcd requests and array ops that it has among 125?
2. With each of etcd's members on one core, does a drain of 4,000 disks on 120 hosts still cost any host its membership?
3. Does a push to 4,000 desktops take 15 s, and does each listing of 20,000 disks take 2 s?

One machine of 32 cores and 64 GiB that runs nothing else should do.
