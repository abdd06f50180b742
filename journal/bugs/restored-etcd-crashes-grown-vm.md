# restored-etcd-crashes-grown-vm

Found by a model, as tester clients.

**How it showed.** QEMU connected again while the array was slow and etcd had a size from before a growth. It aborted.

**Cause.** It was offered less than it had before. Checking that afterwards is too late, since QEMU asserts before it sends.

**Fix.** A host's note of a client has the size that it was told. One that comes back is never offered a smaller guess.

**Test.** The script of this name in crates/lab/tests/known_issues.

**Cost.** None.
