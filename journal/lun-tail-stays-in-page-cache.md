# A killed writer could leave a LUN's last bytes in the page cache

**How it showed.** A review suspected it. With a LUN of 16 MiB and 512 bytes, and the writer's `fdatasync` skipped as if it had been killed there, a write to the last sector had returned and was not on the LUN.
The late landing itself needs two kernels, and was not played.

**Cause.** What is no whole block was written through the page cache, and then flushed. If the array's folder is on GFS2 or the like, a dead writer's lock proves its writes over (R12). But its kernel still had
the dirty page, and would write it later, on top of what the next owner had written. Files don't have the bug: a local or clustered file system keeps its caches coherent, and on others a killed writer's write waits for a reboot.

**Fix** (R31). A device ends with a whole sector, so its last bytes are written directly too.

**Test.** `regressions/operating/lun-tail-stays-in-page-cache`.

**Cost.** None.
