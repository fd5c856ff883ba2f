"""The tuned parameters of placement, admission and the agent's prefill scheduler.

There are at most 40. Read them as attributes of this module, so that `scripts/check-parameters`
can vary each in the simulator. Resource limits and protocol timeouts stand beside the code that
enforces them.
"""

# The service level objectives. They are inputs, and are not tuned.

TARGET_FIRST_TOKEN_S = 0.8
TARGET_BUSY_REPLY_S = 0.15

# Cost of an offer, in units of one first token that misses the target.

PREDICTION_ERROR = 0.08
"""Scale of the logistic error of a predicted engine time, as a fraction of that time."""
INFLOW_WEIGHT = 0.5
"""Weight of new tokens x the GPU's cache inflow / the square of the mean prefill rate."""
MIN_INFLOW_FRACTION = 0.3
"""The least inflow that a short prompt assumes for a GPU, as a fraction of its prefill rate."""
OCCUPANCY_WEIGHT = 0.15
"""Weight of the square of the GPU's occupancy, including the request."""
LATENCY_WEIGHT = 0.075
"""Cost of each second until the first token."""
DURATION_WEIGHT = 0.1
"""Cost of each second of streaming during a reclaim, and for each recent cut of the home."""
CUT_TIME_CONSTANT_S = 10.0
"""How long a power cut raises the risk of its own home, and that of all others in the metro."""
PREEMPTION_WEIGHT = 0.25
"""Cost of interrupting flex work."""
LOAD_TIME_CONSTANT_S = 60.0
"""Time constant of a GPU's mean used slots and cache inflow."""

# Search.

SAMPLE_SIZE = 32
"""The most GPUs that one round ranks."""
PROBE_COUNT = 8
"""The most reservations that one round sends."""
ROUND_FAILURE_PROBABILITY = 0.02
"""A first round reserves until the probability of no good offer is below this."""
ROUND_COUNT = 3
ROUND_RTT_COUNT = 1.5
"""A round waits for this many median round trips."""
MIN_ROUND_SAVING = 0.15
"""The saving in cost that another round must promise, once the search has an offer."""
REPORT_TIME_CONSTANT_S = 0.5
"""A GPU's reported load fades into its mean load with this time constant."""
RANK_NOISE = 0.5
"""A ranked cost is multiplied by 1 to 1 + this, so that routers with one view probe differently."""
DELIVERY_MARGIN_S = 0.03
"""Allowance for the delays that no prediction covers: the client's connection and a commit."""
DEADLINE_TOKENS_PER_S = 2000
"""Prefill rate that the default deadline of a long prompt assumes."""

# Links.

HEALTHY_RTT_S = 0.06
"""A slower median link stretches default deadlines. A sample this much too high is repeated."""
PROBE_TIMEOUT_S = 0.5
"""A link gets no work while a probe is this much later than its round-trip time."""

# Fairness.

TARGET_OCCUPANCY = 0.88
"""Fraction of a small metro's slots that admission divides by weighted max-min fairness."""
FAILED_SEARCH_GAIN = 0.1
"""A failed search lowers that limit by this part of the way to `MAX_RESERVE_FRACTION` below it."""
MAX_RESERVE_FRACTION = 0.15
"""A tenant with a fraction of the slots spares that fraction of the GPUs, up to this."""
MAX_SLOT_RESERVE_FRACTION = 0.11
"""The same limit for the slots that it leaves free. Keep it below 1 - `TARGET_OCCUPANCY`."""
SMALL_METRO_SLOT_COUNT = 700
"""The size of a small metro.

Above it, that limit and 1 - `TARGET_OCCUPANCY` shrink with the square root of the slots.
"""
RESERVED_BACKLOG_S = 0.2
"""The most prefill backlog that a tenant may cause on a GPU in its reserve."""
FAILURES_PER_SUCCESS = 0.25
"""Failed searches that a tenant may cause for each successful one, beyond five a second."""

# The router's core and its journal. Work is counted in small requests.

TARGET_LOOP_LAG_S = 0.015
TARGET_COMMIT_LAG_S = 0.4
"""Admission limits the work between it and the commit, so that neither lag exceeds its target."""
LAG_GAIN_PER_S = 1.5
"""Relative change of that limit per second, for each unit of ln(target / lag)."""
MIN_WORK_RATE = 60
"""Work per second that no lag limits. A saturated loop lowers it to as little as a quarter."""
MIN_STARTING_WORK = 32
MAX_STARTING_WORK = 450
"""The range of that limit. One tenant can take half of the maximum."""
BYTES_PER_WORK_UNIT = 32 << 10
"""Parsing and committing this many bytes is as much work as a small request."""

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

MAX_PREFILL_STALL_FACTOR = 64.0
"""A silent prefill may take this many times its prediction, until the GPU's speed is known."""
