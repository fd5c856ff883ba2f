# K764: Two final messages of the assistant get 400

**Severity:** minor

**Issue:** Two final messages of the assistant in a chat get 400 on llama-server

**Status:** open

**Found by:** an independent model-run test. No test in the suite shows it.

**Failed attempts:** None.
