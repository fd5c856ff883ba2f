# The fleet through faults and maintenance

## Question

One machine holds one metro at the peak, and has no power to cut. So only many machines can answer these:

1. Is the fleet 99.5% clean at 9,000 requests/s with every metro counted, through reclaims, a site's power loss and a rolling restart of every metro's routers?
2. Do the parts that metros share (the object store, the registry and the votes on keys) hold 27,000 requests/s?
3. Do the fixes that followed [the last run](time-breakdown.md) hold at full size?

Three metros on 26 machines come first. That is the smallest fleet in which a key has three voters with homes, and it shows what the faults cost before the whole fleet is paid for.
