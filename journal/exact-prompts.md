# The model reads what the client has sent

## Problem

On real engines, a message's text forged turns ([K1342](bugs/K1342.md)), templates dropped messages ([K1344](bugs/K1344.md)), and llama-server rounded numbers ([K1339](bugs/K1339.md)). All gave 200.

## Control tokens

The agent puts U+10FFFF after the first character of each control token in a text, has the engine render and tokenize the prompt, and removes that character's tokens. A request without such a token takes the old path.

| Option | Result |
|---|---|
| The escape, removed from the token IDs | Chosen. One mechanism for both engines, and it covers added tokens that are not special, such as Qwen's `<tool_response>` |
| Tokenize each text without special tokens | Not built. vLLM has no such switch, and SentencePiece adds a space before each piece |
| Leave an invisible character in the text | Models copy it into their answers ([K340](bugs/K340.md)). So where an engine takes only text, the request gets 400 |

No engine lists its control tokens. The agent decodes the whole vocabulary at each inspection, and takes the tokens with punctuation on both sides of a letter: 0.10 s on llama-server and 0.17 s on vLLM for 49,152 tokens, on a CPU.
Asking about each bracketed word of a request instead would add a call to every prompt with code, and miss tokens such as `]~b]`.

An earlier answer keeps the markers of calls and reasoning, unless the template writes them between turns. A first version counted the header of a text message among those, and broke the history of models with channels.

## Histories

`protocol/history.py` lists eight shapes, each with samples and rewrites. A shape is missing if a sample's prompt lacks one of its texts. The first rewrite whose prompts are complete then applies to each request with that shape.
With Jinja and 118 published templates, random histories were complete after the rewrites, and no shape was refused. The exceptions were four templates that take only lists of parts, which the engines supply.
Checking every request's own prompt would be exact, but would add a rendering to each plain chat.

## Numbers

On llama-server, an integer of 18 digits stands for each long or fractional number while the template runs. A string would change the number's quotes and type. vLLM prints 64-bit floats exactly, and returns only token IDs, so a longer number becomes a string there.

## Cost

On llama-server, the agent checks a plain chat of 4.5 KB in 39 µs, or 148 µs with 750 bracketed words, on a busy core. No router does more for a plain chat.
An inspection of an engine, which follows each start and each failed health check, renders about 40 more prompts and decodes the vocabulary.
