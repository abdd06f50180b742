# A stranger's TLS hellos stalled guests' reads of the array

**How it showed.** A stranger kept 480 calls open to a host's port, each with the same recorded hello. The median read of the array went from 0.3 ms to 1.5 s.

**Cause.** Each hello costs a key exchange and a signature. Those ran on the background thread, which every request to the array and to etcd passes through.

**Fix** (R30). The listeners that speak TLS have a thread of their own. A caller reaches the background thread only once it has shown a certificate.

**Test.** `floods::replayed_tls_hellos_leave_the_background_thread_alone`. The background thread did 718 of 721 ticks of the work before, and does 8 of 642 now.

**Cost.** One more thread, with an arena of the allocator. A flood can take a core.
