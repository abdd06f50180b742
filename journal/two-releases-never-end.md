# Two releases of one linked clone undid each other for minutes

Found by a tester of the operator's tools.

**How it showed.** A second `disk release` started while the first was filling its draft. Both copied the image again and again, for over a minute where one alone takes two seconds. Nothing was lost.

**Cause.** Beginning a draft voids every earlier one (R26). The run that had lost its draft began another at once.

**Fix.** A run that has lost its draft looks in etcd for a later one. If there is one, it stops, and says that another command has taken the release over.

**Test.** `regressions/names/two-releases-never-end`. The finder's script let the two race for 20 s, and showed the bug in three runs of four. This one pauses each in its copy, so that the order is certain.

**Cost.** If the later run is interrupted too, the release must be run once more.
