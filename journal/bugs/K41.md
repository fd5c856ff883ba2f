# K41: Fields that the operator allows reach the engine unchecked

**Status:** removed. It existed only in journal format 1. `--allow-field` is a [limit](../../README.md#limits) of the design.

**Found by:** the project's records

**Why it remains:** `--allow-field` exists for fields whose meaning the router does not know, so it has no rule to check them against. In format 2, none is allowed by default.
