# K983: A conversation cannot be deleted whole while the metro of one of its turns is down

**Severity:** availability

**Issue:** Deleting a conversation gives 503 while a metro that ran one of its turns is down, also once that metro is declared lost. Its items are erased by the first try

**Workaround:** Repeat the delete when the metro is back. Erase a lost metro's directory of the object store

**Status:** open

**Found by:** an independent model-run test

**Cause:** Only a response's own metro can erase it, and the delete does not report success before that.

**Failed attempts:** None.
