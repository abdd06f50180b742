# A reopen put older versions over writes that the volume had

**How it showed.** A tester of b5493cd found it, and it was new with that commit. A block was written twice, both writes were durably flushed and applied, and a note passed them. After a power cut
that note had a bad bit, and the second write's header was lost. The reopen applied the first version again: 64 KiB that were sound on the volume were overwritten.

**Cause.** [Beside a damaged note](bad-header-costs-the-chain.md), that commit took over all that lay before a lost header beyond the record's mark. The older note doesn't know what has been applied since.

**Fix.** The commit is undone, so nothing is taken over beside a damaged note, unless its checksum shows that it only repeated the other.

**Test.** `known_issues/salvage-undoes-applied-writes`.

**Cost.** The bug that the commit had narrowed is as wide as before, and among the README's known issues.
