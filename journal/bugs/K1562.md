# K1562: Late refusals and late starts in published runs

**Status:** open

**Rank:** 3

**Issue:** Under a whole metro's load, a few refusals and first tokens come later than P4 allows

**Found by:** a model-run review of the records of 0.9.0

**Cause:** Not traced. The run `assistants` had 12 late 503s, and `spike` had 19 late starts.

**Test:** None. It has shown only under a whole metro's load.

**Failed attempts:** None.
