# K984: Conversations have gaps at a tenant's deletion and in outages of the object store

**Severity:** limit

**Issue:** A deleted tenant's conversations stay in the object store. A turn that an outage of the store refuses can keep its input beyond the conversation's delete. One whose whole run falls into an outage is appended only by a later fetch

**Workaround:** Erase `conversations/METRO/TENANT/` after `tenant delete`. After a 503 with a response's ID, fetch that once the conversation answers again

**Status:** open

**Found by:** an independent model-run test (the first), and reading the code

**Cause:** Nothing sweeps a deleted tenant's directory. A turn is known to its conversation only by a first write, and to readers only by a second. Also, a page of items that follows a deleted item gets 400.

**Failed attempts:** Confirming every turn narrowed the last case to an outage that begins between the two writes and lasts over 10 s past the answer. A script that starts the outage at the first event still hit it in one of two runs.
The creating call then gets an error, but a fetch during the outage says `completed`. Closing it needs the journal to tell a reader whether a turn was delivered.
