"""The tuned parameters of placement, admission and the agent's prefill scheduler.

There are at most 40. Read them as attributes of this module, so that `scripts/check-parameters`
can vary each in the simulator. Resource limits and protocol timeouts stand beside the code that
enforces them.
"""

# The service level objective. It is an input, and is not tuned.

TARGET_FIRST_TOKEN_S = 0.8

# Cost of an offer, in units of one first token that misses the target.

PREDICTION_ERROR = 0.08
"""Scale of the logistic error of a predicted engine time, as a fraction of that time."""
INFLOW_WEIGHT = 0.5
"""Weight of new tokens x the GPU's cache inflow / the square of the mean prefill rate."""
OCCUPANCY_WEIGHT = 0.15
"""Weight of the square of the GPU's occupancy, including the request."""
LATENCY_WEIGHT = 0.1
"""Cost of each second until the first token."""
DURATION_WEIGHT = 0.1
"""Cost of each second of streaming on an idle fleet, during a reclaim."""
LOAD_TIME_CONSTANT_S = 60.0
"""Time constant of a GPU's mean used slots and cache inflow."""

# Search.

SAMPLE_SIZE = 32
"""GPUs that one round ranks."""
PROBE_COUNT = 8
"""The most reservations that one round sends."""
RANK_NOISE = 0.5
"""A ranked cost is multiplied by 1 to 1 + this, so that routers with one view probe differently."""
DEADLINE_TOKENS_PER_S = 2000
"""Prefill rate that the default deadline of a long prompt assumes."""

# Fairness.

TARGET_OCCUPANCY = 0.83
"""Fraction of the slots that admission divides among tenants by weighted max-min fairness."""
MAX_RESERVE_FRACTION = 0.15
"""A tenant leaves free the fraction of the slots that it holds, up to this."""
RESERVED_BACKLOG_S = 0.2
"""The most prefill backlog that a tenant may cause on a GPU in its reserve."""

# The agent's prefill scheduler.

SAFETY_FACTOR = 1.2
"""A predicted engine time must fit a deadline after multiplication by this."""
PACED_TOKEN_S = 0.055
"""Prefills are delayed so that running streams keep this mean time per token."""
INITIAL_PACING_CREDIT_S = 0.1
"""The pause that a stream may suffer beyond `PACED_TOKEN_S` for each of its tokens."""
LEARNING_RATE = 0.05
"""Weight of one sample in a GPU's learned errors and delays, and the drift of its learned rates."""
CACHE_SIZE_DRIFT = 0.02
"""The bounds on a cache's learned size widen by this fraction of the tokens added to it."""
READER_TOKENS_PER_S = 20
"""A stream that is ahead of a reader with this speed is sent in larger frames."""
