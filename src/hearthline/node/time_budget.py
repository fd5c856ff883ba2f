"""How a home spends the 3 s between a power cut and the deadline for stopping.

Offsets count from the last request that the panel answered with the old budget. That request
precedes the cut, so they also bound the time since the cut.

    START_WINDOW_S     no work starts, and the agent has cancelled work that no client has seen
    STREAM_LEASE_S     streams have stopped: the agent cancels them one stop time earlier
    LEASE_DURATION_S   the watchdog reads the engine's gauge, and then signals the engine
    KILL_TIMER_S       the kernel acts in place of a watchdog that hangs
    NOTICE_S           the panel may switch
"""

NOTICE_S = 3.0
SAFETY_MARGIN_S = 0.1
"""The time allowed for the delivery of a signal on a busy machine."""
KILL_TIMER_S = 2.9
GAUGE_TIMEOUT_S = 0.1
LEASE_DURATION_S = 2.75

POLL_INTERVAL_S = 0.25
ANSWER_TIMEOUT_S = 1.0
STREAM_LEASE_S = LEASE_DURATION_S
START_WINDOW_S = 2.25

MIN_STOP_TIME_S = 0.1
INITIAL_STOP_TIME_S = 0.2
"""The time allowed for an engine to drop a cancelled stream, until that has been measured."""
MAX_STOP_TIME_S = STREAM_LEASE_S - START_WINDOW_S

STOP_TIMEOUT_S = 1.0
"""An engine that keeps a cancelled call for longer gets no work until it drops the call."""
ORPHAN_TIMEOUT_S = 2.0
"""How long the calls of a killed agent are assumed to continue, if the engine has no gauge."""
HIDDEN_WORK_TIMEOUT_S = 120.0
"""How long a cancelled prefill is assumed to go on, on an engine that cannot show its end."""
IDLE_TIMER_S = KILL_TIMER_S - ANSWER_TIMEOUT_S
"""The stop timer while no work can start. No future answer of the panel requires a sooner stop."""
LEASE_CHECK_INTERVAL_S = 0.25
"""Event loop timers do not count a suspend to RAM, so this bounds the overrun after one."""

# A panel that takes ANSWER_TIMEOUT_S for each answer must renew a lease before it expires.
assert 2 * ANSWER_TIMEOUT_S < START_WINDOW_S
assert MIN_STOP_TIME_S <= INITIAL_STOP_TIME_S <= MAX_STOP_TIME_S
assert START_WINDOW_S + MAX_STOP_TIME_S + GAUGE_TIMEOUT_S < KILL_TIMER_S
assert KILL_TIMER_S + SAFETY_MARGIN_S <= NOTICE_S
