# K765: Some fixed bugs had lost their tests

**Status:** fixed

**Found by:** an independent model-run review of the changed tests. It did not read those of the node, the engines and most of the API.

**Symptom:** The tests of 17 fixed bugs were deleted with the storage and engine code that they exercised, and four others were weakened. So was the check that a plain stream spawns no task.

**Fix:** Each has a test again, which its own file names, except [K265](K265.md), which needed a router of release 0.7.0. Three had returned unnoticed, and are fixed again: [K189](K189.md), [K316](K316.md) and [K355](K355.md).
