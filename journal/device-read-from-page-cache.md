# A restore and an import took a LUN's earlier content

**How it showed.** A device had been read on the operator's machine, and was still held open. The array then put other content behind it. `disk restore --volume` and `image import` succeeded with the old.

**Cause.** Both read their source through the page cache, which the kernel drops only when a device's last user closes it.

**Fix.** Both drop a device's cached pages when they open it. Direct reads would need aligned buffers for the labels and for the last bytes of a file.

**Test.** `regressions/operating/device-read-from-page-cache`. All of the 1 MiB that it checks was old before, with either command.

**Cost.** None.

**What is left.** The kernel keeps a page that another program has mapped, or is just writing.
