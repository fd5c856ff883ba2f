"""What the benchmarks run in place of homes."""
