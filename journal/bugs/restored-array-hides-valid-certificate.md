# restored-array-hides-valid-certificate

**Found** by a model, as tester admin. After the whole array is put back by the manual's steps, a certificate that was enrolled since still works, but `ca list` lacks it and `ca revoke NAME` refuses.

**Cause,** at 3bd29fad. Only etcd and the array recorded who holds a certificate, and those steps lose both.

**Fix.** Each host's own list of issued certificates has the holders' names too. Commands read it, and a daemon that starts refills etcd's from it. A certificate that no list has [is not admitted](../recorded-certificates.md).

**Test.** The script `restored-array-hides-valid-certificate`.

**Cost.** None.
