"""The requests that this router owns, from admission to their outcome."""
