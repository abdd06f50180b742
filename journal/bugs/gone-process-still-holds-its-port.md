# gone-process-still-holds-its-port

**Found by** a fixer who read the scripts for races. No run is known to have failed of it.

**Cause.** `is_gone` in lab.sh looked only at a process's main thread. That turns zombie while the other threads still hold the sockets and locks. Several scripts start a new daemon as soon as the old one is gone, and a daemon that can't bind its port ends at once.

**Fix.** `is_gone` looks at every thread, as `is_ended` and the lab do.

**Test.** None in CI. By hand, with a program whose main thread ends first, the former function called it gone and the new one doesn't.

**Cost.** None for the product.
