"""Joins a run's record with the engines' logs, the panel's log and the usage export."""

from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from .record import Record, read_json_lines

RESUME_HOLD_S = 30


@dataclass
class Generation:
    name: str
    home: str
    start: float
    was_queued: bool
    active_times: list[float] = field(default_factory=list)
    """The times of the engine's log records during this generation, at most 0.1 s apart."""
    was_cancelled_in_prefill: bool = False
    has_stopped: bool = False
    """False if its engine was killed."""
    prompt_tokens: int = 0


class Evidence:
    def __init__(self, directory):
        self.directory = directory
        self.record = msgspec.json.decode((directory / "record.json").read_bytes(), type=Record)
        self.generations = defaultdict(list)
        """By `fake_label` or else prompt tokens, in the order of their starts."""
        self.activity = defaultdict(list)
        """By home: pairs of a time and the number of generations that then computed."""
        for home in self.record.homes:
            self._read_engine_log(home)
        for generations in self.generations.values():
            generations.sort(key=lambda generation: generation.start)
        self.first_prompts = {}
        """The `prompt_tokens` of each tenant's first request with each `prompt_seed`."""
        for request in self.record.requests:
            key = request.tenant, request.prompt_seed
            self.first_prompts.setdefault(key, request.prompt_tokens)
        self.usage, self.budgets = defaultdict(list), defaultdict(list)
        for row in read_json_lines(directory / "usage.jsonl"):
            self.usage[row["request_id"]].append(row)
        for row in read_json_lines(directory / "panel.jsonl"):
            budget_watts = 0 if row["silent"] else row["budget_watts"]
            self.budgets[row["node_id"]].append((row["time_s"], budget_watts))

    def _read_engine_log(self, home):
        active = {}
        for row in read_json_lines(self.directory / f"{home}-engine.jsonl"):
            event, time_s = row["event"], row["time_s"]
            if event == "boot":
                active.clear()
            elif event == "start":
                generation = Generation(row["run"], home, time_s, row.get("queued", False))
                active[row["run"]], generation.prompt_tokens = generation, row["prompt_tokens"]
                self.generations[int(row.get("user") or row["prompt_tokens"])].append(generation)
            elif event == "stop":
                generation = active.pop(row["run"])
                generation.has_stopped = True
                if row.get("reason") == "length":  # No client sets a limit, so this is a probe.
                    self.generations[generation.prompt_tokens].remove(generation)
                generation.was_cancelled_in_prefill = not row["token_count"]
            if event in ("start", "tick"):
                self.activity[home].append((time_s, len(active)))
                for generation in active.values():
                    generation.active_times.append(time_s)

    def list_usage_rows(self, tenant=None):
        rows = [row for rows in self.usage.values() for row in rows]
        return [row for row in rows if tenant in (None, row["tenant"])]

    def list_faults(self, target_substring, start, end, kinds=()):
        """Return the faults between `start` and `end` whose target's name has the substring."""
        return [
            fault
            for fault in self.record.faults
            if fault.start <= end
            and fault.end >= start
            and any(target_substring in target for target in fault.targets)
            and (not kinds or fault.kind in kinds)
        ]

    def list_server_faults(self, start, end):
        return self.list_faults("-router-", start, end) + self.list_faults("-replica-", start, end)

    def get_record_time(self, request):
        """Return the time in the usage record, without the whole days of a fake clock."""
        rows, start = self.usage[request.get_id()], request.calls[0].start
        return start + (rows[0]["finished_at"] - start + 1) % 86_400 - 1 if rows else start

    def get_finish_time(self, request):
        """Return the earliest time at which `request` can have finished.

        A record that has waited for a resume is dated up to `RESUME_HOLD_S` after its generation.
        """
        rows, dated_at = self.usage[request.get_id()], self.get_record_time(request)
        times = [t for each in self.generations[request.prompt_tokens] for t in each.active_times]
        if not (rows and rows[0]["prompt_tokens"] and times):
            return dated_at
        return min(dated_at, max(dated_at - RESUME_HOLD_S, *times))

    def get_starvation_s(self, name_substrings, start, end):
        """Return the longest wait for a core of a matching process, between `start` and `end`."""
        totals = defaultdict(float)
        for time_s, name, delay_s in self.record.run_queue_delays:
            if start <= time_s <= end + 0.25 and any(part in name for part in name_substrings):
                totals[name] += delay_s
        return max(totals.values(), default=0)
