# The harder target

The target is a fleet of 60 metros, 36,000 homes and 27,000 requests/s, with 100,000 tenants, one customer with 40% of the load, and 99.5% clean streams through server faults.
`scripts/soak` runs one metro for an hour, and `scripts/metros-benchmark` measures what grows with the number of metros.

## The shared parts

The figures follow with the first full run.
