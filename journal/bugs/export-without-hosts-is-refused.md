# export-without-hosts-is-refused

**Found** by a model, as tester admin. After a shutdown without etcd, `disk export` failed for want of a host, although the array had every write.

**Cause.** Since [export-waits-for-fence](export-waits-for-fence.md) an export asks for a flush, and only a drain could be done with no host.

**Fix.** `without_host` carries a flush out too, which needs no write-back.

**Test.** The script of this name. **Cost.** None.
