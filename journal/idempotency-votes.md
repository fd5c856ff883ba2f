# Idempotency keys are decided by votes

## Problem

A key was stored in the metro that the routing hash named. So its location depended on the first message and on the weights, which caused [K12](bugs/K12.md),
[K13](bugs/K13.md), [K202](bugs/K202.md) and [K419](bugs/K419.md). A keyed request could not use another metro, and got 503 while its own was down.
