# K384: Ollama applied no grammar to a reasoning model's answer without reasoning

**Severity:** availability

**Issue:** On Ollama, a reasoning model that answers a conversation without reasoning has no grammar, so a `response_format` can get `invalid_output`

**Workaround:** Send one turn, enable reasoning, or state the schema in the prompt and use no strict `pattern`

**Status:** partly fixed

**Found by:** an independent model-run test on real engines

**Symptom:** `{"city": "Paris"}` got 200 for the strict pattern `^[A-Z]{2}[a-z]+$`, and a `json_object` stream delivered prose before `invalid_output`.

**Cause:** For a reasoning model, `/api/chat` applies `format` only after non-empty reasoning. The agent trusted the grammar.

**Fix:** A single turn without reasoning goes to `/api/generate`, which applies the grammar at once. So does one whose model skips its reasoning. Any other answer without reasoning is withheld and checked, and no strict `pattern` is trusted there. Still open: such a conversation has no grammar, so a valid request can get `invalid_output`. No wrong answer is delivered, and no supported interface can give the right one: `/api/chat` starts the grammar only after generated reasoning, whatever the request has, and `/api/generate` takes no messages.

**Test:** `tests/node/test_ollama_reasoning.py`. The open part is in `tests/known_issues/test_engine_finds.py`.

**Cost:** Such a conversation is not streamed before its end, and fails on a strict `pattern` even if the answer matches it.

**Failed attempts:** Two ways for conversations were rejected. Only a debug field returns the rendered prompt for a raw generation. A copy of the model without its parser would change the owner's store.
