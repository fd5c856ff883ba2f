"""Counts how often each rule applied, and collects the failures."""

from collections import Counter, defaultdict


class Verdicts:
    def __init__(self):
        self.check_counts = Counter()
        self.violations, self.starved_misses = defaultdict(list), defaultdict(list)

    def check_rule(self, rule, holds, *details):
        self.check_counts[rule] += 1
        if not holds:
            self.violations[rule].append(" ".join(map(str, details)))

    def check_time_limit(self, rule, excess_s, get_starvation_s, *details):
        """A miss is inconclusive if a process involved waited `excess_s` or more for a core."""
        self.check_counts[rule] += 1
        if excess_s > 0:
            starvation_s = get_starvation_s()
            failures = self.starved_misses if starvation_s >= excess_s else self.violations
            failures[rule].append(
                " ".join([*map(str, details), f"{excess_s=:.2f} {starvation_s=:.2f}"])
            )
