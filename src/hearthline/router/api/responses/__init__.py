"""The Responses API, translated to and from the Chat Completions that engines speak."""
