# K518: After one engine crash, its restarted streams closed a GPU that had free slots

**Status:** fixed

**Found by:** an independent model-run test. The first fix of [K510](K510.md) caused it.

**Symptom:** Beside 40 restarted streams, another tenant got 429 for up to 9 of 20 s, and accepted requests started up to 2 s late. One restarted flex request kept interactive work out for 1.7 s.

**Cause:** A GPU took no work, not even a grant that it had pulled, while any suspect was within 16 tokens of its crash. These intervals added up.

**Fix:** That rule is removed. K510 is fixed in the router instead.

**Test:** `tests/node/test_suspects.py::test_gpu_takes_new_work_while_a_suspect_approaches_the_point_of_its_crash`

**Cost:** See K510.

**Failed attempts:** None.
