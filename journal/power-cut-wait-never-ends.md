# The guide's wait after a power cut never ended

**How it showed.** The power went while a host was taking a clean disk over. That disk stayed `recovering`, and the guide's loop waited for it for ever.

**Cause.** Such a disk has no log, so no host takes it over until a client or a drain asks. It has lost nothing, and needs no reopen.

**Fix.** The loop waits only for recovering disks that have a holder which has not confirmed its log. Only those can turn out to be waiting.

**Test.** `guide::each_setting_keeps_what_it_promises` now has such a disk at its first cut.

**Cost.** None. Only the guide has changed.
