# Placement by each GPU's capabilities

## Problem

Engines differ in what they serve exactly: tools, schemas, images and several sampling fields. Only a model's catalogue entry had capabilities, so an answer depended on which home got the request.

## Decision

An agent reports names for each GPU in `Hello`, and again in a `Report` after a change, because it identifies an engine only once that runs.
The parser stores the names that a request needs in its `PromptFeatures`, so a move and an adoption filter alike.
A pool counts its few distinct kinds of GPU, and caches the capable kinds for each set of names. Plain chat skips all of this.

## Options

| Question | Rejected, on paper | Chosen |
|---|---|---|
| Sampling | Filter the usual sample of 8 to 32 GPUs. It would mostly miss one capable GPU among 300, and refuse beside a free slot | Sample the capable GPUs if they are at most half of the pool |
| One pool for each set of names | Each would assign its own reserve ranks and shares to the same GPUs | One pool for each model |
| A new message for a change | An unknown tag closes the link to a router of 0.8.0 | A trailing field of `Report` |
| Agents of 0.8.0 get no tools | A fleet that nobody can update remotely would lose them | They keep what they were given |
| They lose tools to the first newer agent | That one home would get all such traffic | They lose `tools` and `structured_output` once as many GPUs report them, which at most halves that capacity |
| 400 whenever no linked GPU is capable | A restart of the only capable home would give a final error | 429 for an hour after its link has closed |

## What remains

While agents of 0.8.0 are the majority, their tool calls and structured answers can be wrong as they were in that release.
A restarted router does not know the capabilities of a home that stays away, and answers 400 after 30 s. A forwarded request is tried in two metros, not in all.

## The resulting rules

| Capability | Needed for |
|---|---|
| `tools` | `tools`, unless `tool_choice` is `none` |
| `tool_history` | Earlier tool calls or results among the messages |
| `structured_output` | A `response_format` other than `text` |
| `tools_with_format` | Both of those in one request |
| `image`, `audio`, `video` | Such a part in a message |
| `reasoning` | A `reasoning_effort`, or thinking switched on |
| `assistant_prefill` | `continue_final_message` |
| `penalties` | A frequency, presence or repetition penalty |
| `logprobs`, `stop`, `logit_bias`, `min_tokens`, `ignore_eos`, `typical_p` | That field, with a value that has an effect |

If no home of the model is capable, the reply is 400 `unsupported_parameter`, and names the field and the capability. With forwarding, a second metro is tried first.
The reply is 429 instead while a capable home is busy, drained or without power, for an hour after its link has closed, and while a home has not identified its engine.
A restarted router knows only the homes that link to it, and waits 30 s for the enrolled ones.

An agent of release 0.8.0 reports nothing. It counts as having every capability but `tools_with_format`.
It can change a tool call or a structured answer without an error, so it loses `tools` and `structured_output` once as many of the metro's GPUs report them as run 0.8.0.
