# reader-that-0-3-0-forgot-mixes

**Found** by a model that tested the readers. A QEMU read a plain name through a relay under 0.3.0, and was idle through the upgrade and a reset. It then read on in the new content.

**Cause.** 0.3.0 drops the note when the relay's process ends. No evidence of that reader is left, so no exact fix exists.

**Fix.** `upgrade` notes in etcd what each disk holds. A host that has not rebooted since takes each for read through a relay. Once the disk has other content, a program at the Unix socket that may be a relay is refused the plain name,
until `disk detach DISK --readers`. Real notes for every disk on every host were the first idea. They would also have refused all readers over TCP, and kept every desktop's name from being used again.

**Test.** The script of this name.

**Cost.** Needless refusals of such programs, once for each disk, until the host reboots. Sites that 0.4.0 has upgraded get nothing, and a recovery drops the entries.
