# ejected-cd-pins-image

**Found** by a model, as tester newvms. An image that was a VM's CD can't be deleted until that VM stops, if the CD was ejected after a daemon's orderly restart. The refusal names no process or VM.

**Cause.** QEMU closes the idle CD without connecting again, so its note stays while the process lives, and `Users::idle` counts it. By the code, `evacuate` counts it too. The cause is that of ejected-volume-cannot-be-freed, which now extends to images.

**Fix.** That of [replugged-disk-gives-errors](replugged-disk-gives-errors.md): a reader doesn't count if libvirt's XML of its VM lacks the export.

**Test.** The script of this name.

**Cost.** The same. Any other QEMU still keeps the image until it ends.
