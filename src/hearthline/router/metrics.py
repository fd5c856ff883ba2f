"""The counters and histograms that the request lifecycle updates."""

from prometheus_client import CollectorRegistry, Counter, Histogram

_FIRST_TOKEN_BUCKETS_S = (0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 1.0, 1.5, 2.5, 5.0, 10.0)


class Metrics:
    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        self.accepted = Counter(
            "hearthline_accepted", "Requests committed to the journal.", registry=registry
        )
        self.forwarded = Counter(
            "hearthline_forwarded",
            "Requests that another metro accepted.",
            ["metro"],
            registry=registry,
        )
        self.refusals = Counter(
            "hearthline_refusals", "Requests refused, by error code.", ["code"], registry=registry
        )
        self.outcomes = Counter(
            "hearthline_outcomes", "Final outcomes, by status.", ["status"], registry=registry
        )
        self.moves = Counter(
            "hearthline_moves", "Attempts abandoned, by cause.", ["cause"], registry=registry
        )
        self.adoptions = Counter(
            "hearthline_adoptions", "Requests taken over from a dead session.", registry=registry
        )
        self.first_token = Histogram(
            "hearthline_first_token_seconds",
            "Time from a streaming request's arrival to its first token at the router.",
            buckets=_FIRST_TOKEN_BUCKETS_S,
            registry=registry,
        )
        self.completions = self.outcomes.labels("completed")
        # Prometheus sees no increase in a series that first appears with the value 1.
        for status in ("no_capacity", "attempts_exhausted"):
            self.outcomes.labels(status)
