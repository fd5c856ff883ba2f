# Structured output: one grammar, one parser and one validator for every engine

## Problem

Each engine has its own schema compiler and output parser, and release 0.8.0 repaired them from outside, in 4,827 lines. In 27 cases that make SmolLM2-135M repeat a known answer:

| | Correct | Explicit failure | Silently wrong |
|---|---|---|---|
| 0.8.0 on vLLM 0.33 | 9 | 3 | 15 |
| 0.8.0 on llama-server b9222 | 15 | 5 | 7 |
| 0.8.0 on Ollama 0.24.0 | 11 | 10 | 6 |
| **Now, on vLLM and on llama-server** | 26 | 1 | 0 |
| **Now, on Ollama** | 0 | 27 | 0 |

A grammar that allows too little forces another valid value, which no check of the answer can see. So **the grammar may allow too much but never too little, and a validator decides.**
The one explicit failure is an answer that violates `not`. The cases are in `tests/support/exact_answers.py`, with two more.

## The grammar on llama-server

Its stock build has no llguidance. Five fields with lengths, a date, bounds and an enum; four prompts that do not show the schema; two series of alternating runs, on two threads of a busy machine:

| Option | ms for each token | Engine calls | The client's CPU for an answer | Valid |
|---|---|---|---|---|
| No grammar | 75, 83, 71 | 1 | 3 to 5 ms | 0 of 4 |
| A grammar of any object, and the validator | 76, 77, 78 | 1 | 6 to 9 ms | 0 of 4 |
| **The agent's own GBNF, and the validator** | 107, 80, 93; then 94, 93, 97 | 1 | 9 to 17 ms | 4 of 4 |
| A restart loop: llguidance checks each token in the agent, which restarts the engine at a rejected one | 133, 104; then 113, 124, 129 | 19 | 66 to 76 ms | 4 of 4 |

The restart loop took 20% to 34% longer for each token in the same runs. It also needs the vocabulary in the agent, and runs a tenant's grammar between every two tokens.
On a GPU a step is shorter while a restart's HTTP call and tokenization are not, so the gap should grow; that was not measured. The loosest grammar is useless, because the model never sees the schema.

## One compiler, two notations

The first plan was llguidance's `%json` for vLLM. But llama-server needed a compiler of our own anyway, and Lark and GBNF differ only in classes, special tokens and free text. So one compiler writes both:

- Both engines get the same language, and one property test covers it. llguidance runs that test, and is no dependency of a home.
- vLLM pins its own llguidance (1.7.6 against 1.11), so options of `%json` would depend on the home.
- `%json` ends `2.5e-7` after `2.5` if a number has bounds, and keeps optional properties in order.

The price is that `multipleOf`, and a length beside a `pattern`, are only validated. The property test found three faults in the first draft: `\u0045` as a number's exponent, no escaped emoji for `\W`, and `\w` in two versions of Unicode.

## Raw text from the engine

| Option | Verdict |
|---|---|
| vLLM's chat endpoint with `tool_choice: none` | By its source, parsers such as `qwen3_coder` still remove the calls, and send nothing for them |
| Rendering templates in the agent | It needs each model's template and tokenizer, and gains nothing |
| **Render on the engine, then its completions endpoint** | Chosen. No parser of the engine runs. vLLM takes no media there ([see below](#no-parser-of-an-engine)). With a projector, llama-server's `/v1/completions` refuses media too, but its `/completion` does not |

With `--reasoning-parser`, vLLM starts a grammar only after `</think>`. A grammar that expects that tag, because the prompt has opened the reasoning, would then never end. So the agent removes the opening tag from such a prompt, and the model writes it.
We first passed llguidance's JSON form of a grammar, to keep vLLM from choosing xgrammar. vLLM took it for GBNF. A first line `%llguidance {}` works.

## Finding the syntax

A catalogue field would be one more thing to set, and homes could serve one model with different templates. So the agent renders a call, and takes the syntax whose whole start matches. Of 30 templates in vLLM's source, that found Hermes, Qwen3, Qwen3.5, Qwen3-Coder, three of Llama and three of Mistral, and no wrong one.
No Qwen, Llama or Mistral model was available, so the tests give SmolLM2 a template for each syntax, and special tokens that borrow trained embeddings.

With Mistral's own tokenizer, vLLM finds no special token in a text. The first draft therefore left `[TOOL_CALLS]` out of the grammar, which would have blocked every call. A run with that tokenizer and random weights showed it.

The first grammar forced `name` before `arguments`. A model that wanted the other order then invented an argument, so both orders are allowed.

## GLM

GLM's calls share the code of Qwen's XML, with four differences:

- Nothing ends a function's name, so `get` would start a call before the model could write `get_all`. The shortest name is the trigger, and the rest of a longer one follows it.
- The tags of arguments may be special tokens. The agent asks for their IDs only after it has found this syntax.
- `<|observation|>` and `<|user|>` end an answer. vLLM gives llguidance only the tokenizer's EOS token, so the grammar names them. Otherwise a model could prefer a second call to the only end that is left.
- The templates of GLM-4.5 and GLM-4.6 have a line break before `<think>`. Allowing whitespace there for every syntax made SmolLM2 reason instead of making a forced call, so only GLM has it.

No GLM weights or tokenizer were available. The tests use SmolLM2, with the argument tags as special tokens and `<|observation|>` as a second end token.
Of 95 chat templates in TRL 1.21.1, the 10 of GLM are detected, and the calls that they render pass the grammar and the parser unchanged. The other 85 keep their result.

## No parser of an engine

At first, a model with an unlisted syntax kept the engine's parser, which changed answers silently ([K720](bugs/K720.md)).

| Option | Verdict |
|---|---|
| Check the engine's result against the raw tokens | llama-server's chat endpoint sends no token whose text its parser withholds. And to see a changed argument, the check would have to know the syntax anyway |
| List every syntax | vLLM has about 50 parsers, and each new model would be refused until a release |
| **Derive the syntax from the template, and refuse what it does not show** | Chosen |

The agent renders one call, two calls, and a call with reasoning, and takes the text around the probe's values. Arguments come in three families: JSON, Python literals and tagged values.
A template can hide an escape, so a further call with quotes, `<`, `&`, a line break and nested values must be read back unchanged. That check found MiniCPM's CDATA sections and its Python lists.
It cannot apply to Python literals: three of vLLM's templates write them without quotes or commas, unlike their models.

Of the templates in TRL 1.21.1 and vLLM 0.33 that render tools, each gets a syntax. Two of LFM2 render no call, and get theirs from a token of the tokenizer. vLLM's template of Phi-4-mini asks for another syntax than it renders, so it is listed.
gpt-oss is listed because its template writes only one of the headers that the model uses. Gemma 4 is listed because its values have their own notation, with sorted names.
For gpt-oss, vLLM's `/tokenize` ignores `reasoning_effort`, so the agent replaces those tokens of the prompt. That follows vLLM's source, and was not run.

For media, vLLM's chat endpoint runs with `tool_choice: none`, and the agent takes the text from the log probabilities, which no parser changes. At the end it compares that text with `/detokenize`.
Buffering the token IDs until the end would be simpler, but would end streaming.

No weights of these models were available. The tests give SmolLM2 their markers, as text and as special tokens. It takes no media on vLLM, so the tests force that path for text.

## Many tools

With one lazy lexeme for each tool, 128 strict tools in Llama's syntax exceeded llguidance's limit for a lexer, at which vLLM's source ends the answer as if the model had. So free text has one lazy lexeme, for the stem of all calls.
With 512 strict tools, a token's mask then takes 1.4 ms on average and 8 ms at most, for 49,152 tokens of vocabulary, and the agent compiles the grammar in under 1 s.

## Tools that are not strict

Their grammar is any JSON object. A schema's grammar fixes an order, and a model that wrote two optional arguments the other way round would silently lose one. A forced call keeps the schema, because programs use it to extract data.

## Ollama

It has no interface for raw text under a grammar, and its repairs took 800 lines. A managed home has a GGUF file, which llama-server runs with four slots instead of one. So Ollama serves only text.

## Cost

The adapters have 4,500 lines instead of 4,827, so the goal of 3,000 was missed. They had 3,843 before the agent parsed every syntax. The grammar's compiler has 1,300, and the syntaxes and their parser 950. These ways to shrink them were examined:

| Option | Lines | Verdict |
|---|---|---|
| Delete the path through an engine's parser | 150 | Done |
| llguidance's `%json` instead of the compiler | 850 | A stock llama-server lacks it, and it ends `2.5e-7` after `2.5` |
| GBNF for both engines | 55 | llguidance matches a special token only by its ID, which needs Lark |
| Pillow for the sizes of images | 55 | It would run C decoders on tenants' bytes, in the process that enforces the lease |
| Raw text for plain chat too | 80 | Each request would wait for a further call to the engine, and a model with unknown tags would lose its reasoning |
| Derive the listed syntaxes too | 60 | Models write more forms than their templates do |

Plain chat does not reach the new code, except for a reasoning model on vLLM, whose text the agent now parses. The agent's CPU time for a request with 200 tokens from a scripted engine, as the best of 150 batches, in three alternating runs:

| Adapter | 0.8.0 (ms) | Now (ms) |
|---|---|---|
| vLLM | 1.43, 1.35, 1.40 | 1.38, 1.45, 1.39 |
| llama-server | 1.54, 1.61, 1.62 | 1.58, 1.61, 1.68 |
| Ollama | 1.40, 1.38, 1.33 | 1.29, 1.28, 1.28 |

For a model with `<think>` on vLLM, with 100 tokens of reasoning and 100 of text, as the best of 40 batches. Release 0.8.0 ran with vLLM's reasoning parser. Only the figures of one row are comparable:

| | 0.8.0 (ms) | With the agent's parser (ms) |
|---|---|---|
| Each token is a chunk, which five filters and the translator inspect | 1.71, 1.56, 1.58 | 4.29, 4.52, 4.17 |
| **A plain token is a pair of strings, and the prompt's ending is decoded only if it has a tag** | 2.45, 2.38, 2.40 | 2.45, 2.30, 2.41 |

A template that opens the reasoning itself still needs that further call, and `stop` or `logprobs` the chunks.

## The syntaxes and the parser's rules

| Syntax | Models |
|---|---|
| `<tool_call>{"name": …, "arguments": …}</tool_call>` | Qwen2.5, Qwen3, Hermes |
| `<tool_call><function=NAME><parameter=KEY>…` | Qwen3-Coder, Qwen3.5 |
| `<tool_call>NAME<arg_key>KEY</arg_key><arg_value>…` | GLM-4.5 to GLM-5.3 |
| `{"name": …, "parameters": …}` | Llama 3.1 to 3.3 |
| `[TOOL_CALLS][{"name": …, "arguments": …}]`, `[TOOL_CALLS]NAME[ARGS]{…}` | Mistral. Your own vLLM needs `--tokenizer-mode hf` for models before NeMo |
| `<\|tool_call>call:NAME{KEY:<\|"\|>…<\|"\|>}<tool_call\|>` | Gemma 4, and FunctionGemma with its own tags |
| `<\|channel\|>commentary to=functions.NAME<\|message\|>{…}` | gpt-oss. It always reasons, and makes one call at a time |
| `<think>…</think>`, `[THINK]…[/THINK]`, and the tags of Gemma 4, Seed, Command and Apertus | Reasoning, at the start of an answer |

The agent derives any other syntax from the rendered call, if its arguments are JSON, Python literals or tagged values. It also derives the tags of reasoning and the header of a text.
It accepts JSON or tagged values only if it reads a test call back unchanged. If it finds no syntax, a forced call is served, and `tool_choice: auto` gets 400.

- A call has a tool's name, and its arguments are a JSON object. They follow the tool's schema if it has `strict: true`, or if `tool_choice` forces the call.
- No text precedes a forced call. A named function is called once, unless `parallel_tool_calls` is true.
- Any other text is content, even if it has a marker. Only whitespace beside a call or a reasoning tag is dropped.
- In GLM's syntax, and in one without a tag such as Llama's, only the name of one of the request's tools starts a call. A call of another function is content.
- `stop` matches only in the content. On vLLM, a match beside tools, a schema, reasoning or `logprobs` leaves `cached_tokens` at 0.
- An answer that ends within its reasoning or a call has the finish reason `length`. A prefill cannot have a call.
- A tagged value, as in the XML of Qwen and GLM, is a null, boolean, array or object if its schema allows that type. It is a number unless the schema also has the type `string` without constraints.

vLLM takes media only as a chat, so the agent reads that answer from its tokens. If the template has opened the reasoning, a forced call or a `response_format` then skips the reasoning, unless vLLM has `--reasoning-parser`.

A schema applies to a prefill and its continuation together. vLLM has no grammar then, so only the validator applies. With `--reasoning-parser`, it has none until the model has reasoned.

Schemas are compiled and answers validated in up to four child processes of the agent. Each job may take 2 s of CPU time and 256 MiB of memory, and a grammar 4 MiB. A schema that needs more gets 400.
