# released-volume-stays-locked

Found by a model, as tester plain.

**How it showed.** A reader was connected during a release, and no VM could start on the file.

**Cause.** The host's lock lasted as long as the connection.

**Fix.** A reader's share of the lock ends once etcd shows the disk's last head.

**Test.** The script of this name in crates/lab/tests/known_issues.

**Cost.** One read of etcd a second for each reader of a plain disk. The lock lasts up to a second after the release. This is not measured.
