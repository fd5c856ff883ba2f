"""Simulated engine calls that fail in place of their finish reason, after all their output."""

from hearthline.node.attempt import Attempt
from hearthline.testbed.workload import bodies


def add_response_format(monkeypatch):
    build_fields, fields = bodies._build_common_fields, {"response_format": {"type": "json_object"}}
    monkeypatch.setattr(bodies, "_build_common_fields", lambda *args: build_fields(*args) | fields)


def mark_answers_provisional(monkeypatch):
    start_call = Attempt.start_call

    def start_provisional_call(attempt, now):
        start_call(attempt, now)
        attempt.mark_provisional()

    monkeypatch.setattr(Attempt, "start_call", start_provisional_call)


def fail_answers(monkeypatch, reason, should_fail):
    """`should_fail` gets the index of each answer. Returns a list of its results."""
    handle_finish, results = Attempt.handle_finish, []

    def finish_or_fail(attempt, chunk, usage):
        results.append(should_fail(len(results)))
        if results[-1]:
            attempt.handle_failure(reason, "failed by the test")
        else:
            handle_finish(attempt, chunk, usage)

    monkeypatch.setattr(Attempt, "handle_finish", finish_or_fail)
    return results


def get_max_penalty_s(cluster, router_id):
    router = cluster.routers[router_id].router
    now = router.runtime.get_time()
    return max(node.reputation.get_penalty_s(now) for node in router.fleet.nodes.values())
