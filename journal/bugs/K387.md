# K387: Ollama dropped most keywords of a tool's schema

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The model never saw `const`, `$ref`, `oneOf`, `allOf`, `format`, `default` or bounds. A Pydantic enum or nested model became `{}`.

**Cause:** Ollama decodes a property into a struct with seven fields, and some renderers use fewer.

**Fix:** The agent inlines `$ref` and `allOf`, writes `const` as `enum` and `oneOf` as `anyOf`, and appends other keywords to the description. A recursive reference, or one beyond twice the schema's size, is described, and the definitions stay in the prompt.

**Test:** `tests/engines/`. The first fix and its tests went with [the new design](../structured-output.md), in which Ollama serves only text.

**Cost:** Such tools have longer prompts, which are billed. Tools with more than 50,000 subschemas and keywords get 400.

**Failed attempts:** One set of keywords for all models: the rendered prompts of Gemma 4 and FunctionGemma still lacked `anyOf`.
