# K2322: A home that could not leave a final rollout kept its permit

**Status:** fixed

**Found by:** 3,000 seeds of the rollouts' model test, of which one failed this way

**Symptom:** A home got a GPU after the rollout was final, and the switch for that GPU failed. The home then stayed `reverting`, and its permit kept the metro's remaining homes from their update.

**Cause:** The driver directed it to the older installation, which a home refuses once a rollout is final. A permit lasted as long as its home was not on its target.

**Fix:** In a final rollout, a failed home that stages no target loses its permit, and the status calls it `failed`.

**Test:** `tests/rollouts/test_targets.py::test_every_home_reaches_the_installation_that_the_plan_names`, with the seed 1497. Its model now expects a home to stay on a final rollout.

**Cost:** None.
