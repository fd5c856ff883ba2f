# K36: Some machines must be trusted

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the project's records

**Why it remains:** A home must read a prompt to answer it, and a router to validate and place it, so a stolen one shows what it held. A revocation ends its access to new data.
An agent of 0.6.0 has no code for a trust list, and only its upgrade can add that. A connection that an operator configures without TLS has no peer identity to check.

**Failed attempts:** None was built; this is an argument, not a measurement.
