# K765: Some fixed bugs have lost their tests

**Severity:** checks

**Issue:** The tests of 15 fixed bugs were deleted with the storage and engine code that they exercised, and have no replacement. Nor does a test check any longer that a plain stream spawns no task

**Status:** open

**Found by:** an independent model-run review of the changed tests. It did not read those of the node, the engines and most of the API.

**Symptom:** K188, K204, K205, K211, K215, K265, K269, K316, K330, K333, K363, K374, K426, K467 and K504 have no test. K158, K296, K297 and K306 have less.
The same review found that [K189](K189.md) and [K355](K355.md) had returned unnoticed, so others may have.

**Failed attempts:** None.
