# K44: Four generations of a fleet run were duplicated when a machine failed

**Status:** fixed

**Found by:** the project's records

The same fault on one machine reproduced duplicates, whose cause is [K46](K46.md). That case now gives none in 290 runs. The four original
duplicates were never traced, and the fleet run was not repeated.
