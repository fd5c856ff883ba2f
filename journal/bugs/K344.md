# K344: A repeat with `-0.0` for `0`, or `1e+18` for its digits, got 422

**Status:** fixed

**Found by:** an independent model-run test of [K116](K116.md)'s fix

**Symptom:** The first request got 200, and its equal repeat 422.

**Cause:** The canonical hash only dropped `.0`.

**Fix:** It also writes negative zero and exponents from 16 to 20 as integers. From 1e21 on, clients write an exponent, and expanding it would let a body grow 50-fold.

**Test:** `tests/api/test_normalization.py::test_canonical_hashes_are_equal_exactly_for_equal_bodies`

**Cost:** One more scan of some keyed bodies.

**Failed attempts:** Decoding the body again with a hook for floats took 16 times as long on a body of nested arrays.
