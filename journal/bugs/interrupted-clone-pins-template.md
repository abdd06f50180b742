# interrupted-clone-pins-template

Found by a model, as tester managers.

**How it showed.** A Proxmox linked clone that is interrupted leaves a half-made disk that Proxmox can't see. Repeating it doesn't clear that, and the template can't be freed.

**Cause.** Half-made names were passed over, and hidden from Proxmox's listings.

**Fix.** The next allocation for that VM settles such a claim, and so does the removal of its template.

**Test.** [The script](../../crates/lab/tests/regressions/lone_bugs/interrupted-clone-pins-template).

**Cost.** Freeing a template makes a clone of it that is under way begin again, or fail.
