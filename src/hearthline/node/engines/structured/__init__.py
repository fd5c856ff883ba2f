"""Tool calls, reasoning and schemas, which the agent handles alike on vLLM and llama-server.

The engine renders the prompt and returns raw text, under a grammar that may allow too much but
never too little. The agent parses the text, and a validator decides (journal/structured-output.md).
"""
