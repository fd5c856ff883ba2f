# A home's target in a rollout

## Problem

Six bugs of 0.9.0 left a home on a version that no plan named for it: [K1358](bugs/K1358.md), [K1361](bugs/K1361.md), [K1362](bugs/K1362.md), [K1363](bugs/K1363.md), [K1371](bugs/K1371.md) and [K1372](bugs/K1372.md).
The driver and the updater both compared whole installation IDs, and an ID changes when any older rollout is withdrawn.

## Decision

An ID starts with the number of its newest rollout. `Coordinator._select_target` is the only place that chooses between the plan's two installations, and `node/updates/targets.py` has the updater's side.
A home stays in a rollout that it runs, unless the rollout is stopped or the home has failed it. `tests/rollouts/test_targets.py` runs both sides under 20 random commands for each of 30 seeds.

The options below were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| A home lacks the driver's address | Routers relay check-ins, which works for updaters of 0.9.0 | Sending the address: old updaters ignore it, and the port may be unreachable |
| A stop after another metro is complete | A rollout is final only when every metro's progress is complete | Asking for `rollout rollback`: homes would keep a failed profile until then |
| A revert fails its trial | The home stays on the old installation, whose engine the watchdog restarts | Going back and retrying: each round serves the stopped profile |
| A failed home and the next rollout | The driver holds it | Naming it in the signed plan: updaters of 0.9.0 would compute other IDs, and stall the rollout |
| A GPU is added | The reported ID gets a suffix, so the switch takes a permit | Switching at once: it would bypass `--max-unavailable` |
| A full disk | A spare file for the state and the plan | Writing the revert's state in advance: it covers no rollback |

## Cost

A metro whose driver never sees a rollout, although it has a progress record, keeps the rollout from becoming final. A stolen router could then take homes back to the previous signed installation.

On real processes, three homes of 0.9.0 updated to this code, took a model, and were rolled back rollout by rollout, under three streaming clients. All 332 streams completed (one run).
