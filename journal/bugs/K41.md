# K41: Fields that the operator allows reach the engine unchecked

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** `--allow-field` exists for fields whose meaning the router does not know, so it has no rule to check them against. None is allowed by default.

**Failed attempts:** None was built; this is an argument, not a measurement.
