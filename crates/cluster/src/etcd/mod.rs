//! Records, membership and the catalog of names, in etcd.
