# A long read waited for a write, and held up all behind it

**How it showed.** With too few hosts, one write of 4 KiB waited. A read of 4 MiB on the same connection then got no answer, nor did any later one. A tester of the clients found it.

**Cause.** The reply to a read beyond the connection's share is one run of bytes. To keep other replies out of it, that read waited for all open requests.

**Fix.** It waits only for other reads. A write or a flush that is done in the middle of its reply is answered after that.

**Test.** `long-read-waits-for-a-write`, and `a_long_read_waits_for_no_write_…` in `daemon/clients/tests.rs`.

**Cost.** A write's reply waits for the end of a long read's that has begun, also if that stalls on the array. A connection's requests are still taken in order, so a read that follows more waiting writes than its share holds is not seen until they move.
