"""What the benchmarks run in place of homes and of earlier traffic."""
