# K14: Audits miss some cheating

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** A home's owner controls its software, and consumer GPUs offer no attestation. Only a second run could verify an answer. That doubles the work,
and two honest GPUs disagree too. So audits sample, and a sample misses a rare or selective cheat.

**Failed attempts:** None was built; this is an argument, not a measurement.
