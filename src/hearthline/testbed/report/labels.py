"""The wording and number formats that the terminal and the HTML page share."""

from hearthline.testbed.report.figures import Report

FIGURE_LABELS = {
    "clean_800_share": "Clean within 800 ms",
    "ttft_800_share": "First token within 800 ms",
    "feasible_share": "Feasible streams",
    "long_follow_up_800_share": "Long follow-ups within 800 ms",
    "on_time_share": "On time",
    "accepted_on_time_share": "Accepted and on time",
    "offered": "Offered",
    "completed": "Completed",
    "failed": "Failed",
    "busy": "Busy",
    "sdk_errors": "SDK errors",
    "goodput_per_s": "Goodput",
    "served_ttft_mean_ms": "First token mean",
    "served_ttft_p50_ms": "First token p50",
    "served_ttft_p99_ms": "First token p99",
    "tpot_p99_ms": "Time per token p99",
    "chunk_gap_p99_ms": "Time between chunks p99",
    "busy_p99_ms": "Busy reply p99",
    "cut_stream_share": "Cut streams",
    "cached_prompt_share": "Cached prompt tokens",
    "reusable_prompt_share": "Reusable prompt tokens",
    "output_tokens_per_s": "Output tokens",
    "slot_share": "Slots held",
    "gpu_time_share": "GPU time",
    "wasted_gpu_time_share": "Wasted GPU time",
    "joules_per_request": "Energy per request",
    "attempts_per_request": "Attempts per request",
    "duplicate_generations": "Duplicate generations",
    "fetched_again": "Fetched again by ID",
    "router_cpu_ms_per_request": "Router CPU per request",
    "server_cpu_ms_per_request": "Server CPU per request",
    "load_generator_lag_p99_ms": "Load generator lag p99",
}
_SUBSET_FIGURES = (
    ("during_reclaim", "clean_800_share"),
    ("after_reclaim", "clean_800_share"),
    ("flex", "completed"),
    ("flex", "busy"),
    ("flex", "output_tokens_per_s"),
    ("flex", "gpu_time_share"),
    ("flex", "wasted_gpu_time_share"),
)


def format_figure(key: str, value: float | None) -> str:
    if value is None:
        return "n/a"
    if key.endswith("_share"):
        return f"{value:.3%}" if 0 < value < 0.01 else f"{value:.2%}"
    if "_ms" in key:
        return f"{value:,.0f} ms" if value >= 100 else f"{value:.3g} ms"
    if key.startswith("joules_"):
        return f"{value:,.0f} J"
    if key.endswith("_per_s"):
        return f"{value:,.1f}/s"
    if key.endswith("_s"):
        return f"{value:.2f} s"
    if key.endswith("_mb"):
        return f"{value:,.0f} MB"
    return f"{value:,}" if isinstance(value, int) else f"{value:.3f}"


def list_figures(report: Report) -> list[tuple[str, str]]:
    """Return the label and the formatted value of each figure that the run defines."""
    rows = []
    for key, label in FIGURE_LABELS.items():
        values = {label: report.get(key)} | {
            f"{label}, {subset.replace('_', ' ')}": report[subset][key]
            for subset, subset_key in _SUBSET_FIGURES
            if subset_key == key and report.get(subset)
        }
        rows += [
            (name, format_figure(key, value)) for name, value in values.items() if value is not None
        ]
    return rows


def describe_run(report: Report) -> str:
    details = [
        f"{key.replace('_', ' ')} {report[key]}"
        for key in ("policy", "load_factor", "links", "seed")
        if key in report
    ]
    return f"{report['scenario']}: {', '.join(details)}"
