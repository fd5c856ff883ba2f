"""The wording and number formats that the terminal and the HTML page share."""

from hearthline.testbed.report.figures import Report

FIGURE_LABELS = {
    "ttft_800_share": "First token within 800 ms",
    "on_time_share": "On time",
    "accepted_on_time_share": "Accepted and on time",
    "offered": "Offered",
    "completed": "Completed",
    "failed": "Failed",
    "busy": "Busy",
    "goodput_per_s": "Goodput",
    "ttft_p50_ms": "First token p50",
    "ttft_p99_ms": "First token p99",
    "tpot_p99_ms": "Time per token p99",
    "busy_p99_ms": "Busy reply p99",
    "restarted_stream_share": "Restarted streams",
    "attempts_per_request": "Engine starts per request",
    "duplicate_generations": "Duplicate generations",
    "fetched_again": "Fetched again by ID",
    "infeasible_share": "Infeasible prompts",
    "router_cpu_ms_per_request": "Router CPU per request",
    "load_generator_lag_p99_ms": "Load generator lag p99",
}


def format_figure(key: str, value: float | None) -> str:
    if value is None:
        return "n/a"
    if key.endswith("_share"):
        return f"{value:.2%}"
    if "_ms" in key:
        return f"{value:,.0f} ms" if value >= 100 else f"{value:.3g} ms"
    if key.endswith("_per_s"):
        return f"{value:,.1f}/s"
    return f"{value:,}" if isinstance(value, int) else f"{value:.3f}"


def list_figures(report: Report) -> list[tuple[str, str]]:
    return [(label, format_figure(key, report[key])) for key, label in FIGURE_LABELS.items()]


def describe_run(report: Report) -> str:
    suffixes = {"policy": " (model)"} if report.get("is_policy_model") else {}
    details = [
        f"{key.replace('_', ' ')} {report[key]}{suffixes.get(key, '')}"
        for key in ("policy", "load_factor", "links", "seed")
        if key in report
    ]
    return f"{report['scenario']}: {', '.join(details)}"
