# recovery-forgets-rollout

**Found** by a model. etcd is lost while a rollout waits for VMs to shut down. Those disks stay on the old image.

**Cause.** Only the record in etcd named the next image.

**Fix.** The disk's manifest is written again when a rollout begins to wait, and when it ends or is withdrawn. `recover` takes it from there, unless the folder rests on another image by then or auto-reset is off.
A drain of all disks mends a manifest whose rollout is not the record's, so a withdrawn one doesn't stay there.

**Test.** The script of this name.

**Cost.** Two more manifests for each disk that a rollout waits for. On a full array the rollout holds, but its command fails and asks to be repeated. Not measured.
