# A manifest whose reads hung kept every disk down

**How it showed.** The mount never answered the reads of one manifest, and `recover` waited for ever.

**Cause.** Only a read that failed counted against a manifest.

**Fix.** While a read is open, the command reads the marker once a second. After 15 answers the manifest counts as damaged, and costs only its own image or disk. Time in which the whole array stalls doesn't count.

**Test.** `hung-manifest-blocks-recover`.

**Cost.** Such a manifest adds 16 s to each reading of the manifests, of which a recovery has up to three. If it answers later, its disk takes a second recovery.
