# K267: a streamed answer that failed its schema check is free

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A stream whose schema no answer can meet delivered its JSON text and then an error, and was billed no tokens.

**Cause:** The check that [K139](K139.md) added runs after the output, and a failed request is not billed. With two homes, the first
answer was also delivered, as an abandoned attempt.

**Fix:** None. The next step is to withhold the output until the check, only for a schema with a keyword that the grammar cannot enforce. That needs the
long silence that requests with tools have. K139's fix stays meanwhile, because its bug gave wrong answers in plain use.

**Test:** `tests/known_issues/test_late_refusals.py::test_streamed_text_that_violates_its_schema_is_not_free`

**Failed attempts:** 7aa64cb ended a relayed stream at its first violation, and billed the text received. The script passed on both engines. We undid it, because it
needed exceptions in two promises: one untrusted home's word failed a request, and a failed request was billed. Refusing every such keyword beforehand would refuse
ordinary schemas, such as one with a float between 0 and 1.
