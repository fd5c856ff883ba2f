"""The clients of scripts/isolation-benchmark."""
