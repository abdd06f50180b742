# An overtaken adoption left a redo log that nothing could remove

**How it showed.** `disk release` cleared the claim of a slow `disk adopt`, which made its redo log at that very moment. The redo log stayed, and
the volume could not be adopted again. The mount's torture failed on this in about one run of four.

**Cause.** The delete looked for the redo log's pin and found none. The adoption then made the pin and the name, and the delete removed the pin regardless.
Without a pin nothing shows whose the name is, so the adoption's own clearing up had to leave it.

**Fix.** A delete removes only a pin that it has seen (`files/pins.rs`). One that appears later is left whole, just as if its maker had come after the delete, and the maker removes it.

**Test.** `a_delete_that_found_nothing_leaves_what_is_made_meanwhile_for_its_maker_to_delete`, in `crates/array/tests/files`. A pipe holds the delete between its look and its removal.

**Cost.** None.
