# Where the time goes at full size

## Question

The fleet has not run at full size since release 0.7.0, and since then its metros share an object store, a registry and votes on keys.
One machine holds one metro at the peak, so only many machines can answer this: with 12,000 homes at 9,000, 15,000 and 27,000 requests/s,
how far is a stream from the hardware's limit, in which phase, and which shared part gives way first?
A rehearsal with three metros comes first, so that a mistake in the harness costs little.
