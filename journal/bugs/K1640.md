# K1640: A metro's S3 policy was too large for an inline policy

**Status:** fixed

**Found by:** a model-run review of the S3 client

**Symptom:** The policy has at least 2,170 characters, and a user's inline policies may have 2,048.

**Cause:** The manual did not say which kind of policy to create.

**Fix:** It asks for a customer managed policy, which may have 6,144 characters.

**Test:** `tests/objects/test_policy.py::test_policy_of_a_renamed_metro_fits_a_managed_policy`
