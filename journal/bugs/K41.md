# K41: Fields that the operator allows reach the engine unchecked

**Severity:** minor

**Issue:** In journal format 1 without a catalogue, engine-specific fields reach the engine unchecked, although no operator has allowed them

**Workaround:** Run `hearthline registry upgrade`, or list the models in each router's file

**Status:** open. `--allow-field` is a [limit](../../README.md#limits) of the design. The default of journal format 1 is not.

**Found by:** the project's records

**Why it remains:** `--allow-field` exists for fields whose meaning the router does not know, so it has no rule to check them against. In format 2, none is allowed by default.

**What a design could avoid:** In format 1 without a catalogue, every claimed model allows engine-specific fields, because the registry cannot hold `allowed_fields` yet.
Refusing them would break the clients that use them during an upgrade, until the operator lists them in each router's file.

**Expected failure:** `tests/known_issues/test_access_control.py`. It covers format 1. No test can show the limit: to pass an allowed field is the right behaviour, and there is no rule whose check could be asserted.

**Failed attempts:** None was built; this is an argument, not a measurement.
