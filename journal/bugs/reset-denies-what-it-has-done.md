# reset-denies-what-it-has-done

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A host's answer to a reset is lost, and the disk is used before the command asks again. The command says that it has left the disk as it is.

**Cause.** It took the refusal of its second try for the outcome of both.

**Fix.** If the content was replaced after its first try, a reset or a revert says that it may have done that. It still doesn't try again.

**Test.** The script of this name.

**Cost.** None is known.
