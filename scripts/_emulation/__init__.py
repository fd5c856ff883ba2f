"""What the benchmarks run in place of homes and of an earlier release."""
