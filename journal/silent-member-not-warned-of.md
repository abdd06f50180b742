# No warning against powering off a silent member

**How it showed.** A host had the only copy of a disk's latest writes, and reached only etcd. `status` called it "a member, but not answering", and didn't say what powering it off would lose.

**Cause.** The warning was given only for hosts that had lost their membership.

**Fix.** It is given for every host that doesn't answer.

**Test.** `reopening::status_warns_against_powering_off_a_silent_member_with_the_only_copy`.

**Cost.** `status` is critical in that case, also if only the operator's machine is cut off from a disk's holders.
