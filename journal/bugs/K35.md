# K35: Erased text stays in backups

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** A backup is a file that the operator has moved out of the system's reach. Encrypting each text with its own key only moves the problem:
a backup that can be restored after the loss of every replica must contain the keys.

**Failed attempts:** None was built; this is an argument, not a measurement.
