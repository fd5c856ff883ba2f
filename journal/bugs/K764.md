# K764: Small faults of `input_items` and final messages

**Severity:** minor

**Issue:** Two final messages of the assistant in a chat get 400 on llama-server. A listed `item_reference` gets 404 when it is sent back as input. After an upgrade, `input_items` of some older turns includes the earlier turns

**Status:** open

**Found by:** an independent model-run test. No test in the suite shows them.

**Failed attempts:** None.
