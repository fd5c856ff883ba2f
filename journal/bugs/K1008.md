# K1008: `home logs` shows a managed engine's arguments

**Severity:** minor

**Issue:** The operator can read a managed engine's `arguments` in `home logs`

**Workaround:** Put secrets in `environment`

**Details:** The operator can read a managed engine's `arguments` in `home logs`, including any secret that a homeowner has put there.

**Status:** open

**Found by:** an independent model-run review. No test shows it.

**Cause:** The record of an engine's start has its command, which an operator needs to find the cause of a failed start.

**Failed attempts:** None.
