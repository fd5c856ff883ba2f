"""A stand-in for an inference server: an OpenAI-compatible endpoint on a model of a GPU."""
