# K984: A fetch could report a turn as completed that its conversation lacked

**Status:** fixed, before any release

**Found by:** an independent model-run test, and reading the code

| Symptom | Cause | Fix |
|---|---|---|
| If an outage of the store began between a turn's two writes, a fetch said `completed`, and later reads lacked the turn. The same followed a revocation of its key | Readers appended only turns that a second write had confirmed | There is no second write. [The outcome decides](../conversations-api.md#which-turns-belong-to-it), and every reader appends a completed turn |
| A read omitted a completed turn while that turn's metro was unreachable | An unknown state counted as unfinished | The read gets 503, until the metro answers or is declared lost |
| A refused turn's input outlived its conversation's delete | The request completed, although the conversation did not know its ID | A request that is refused while it is held stores no text |
| A deleted tenant's conversations stayed | They do not expire, and nothing swept them | Each metro's first router erases them. Files and batches expire within 31 days, like stored responses |

**Failed attempts:** Confirming every turn only narrowed the first case: a script that starts the outage at the first event still hit it in one of two runs. It now passes 8 of 8.

**Tests:** `tests/simulator/test_conversation_turns.py`. Its property test fails on 5 of 6 seeds with the earlier code, and on 5 of 6 without the hold. It passed 60 seeds.

[K1010](K1010.md) has the remaining limits.
