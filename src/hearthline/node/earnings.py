"""`hearthline node earnings`: the home's statements, which the running agent fetches."""

import time

import msgspec

from hearthline.config import ConfigError
from hearthline.node.config import NodeConfig
from hearthline.node.home_calls import EARNINGS_FILE, EARNINGS_REQUEST_FILE
from hearthline.node.state_files import AGENT_PID_FILE, is_locked
from hearthline.protocol.home_calls import Earnings, Statement

_TIMEOUT_S = 12.0
_POLL_INTERVAL_S = 0.05


def fetch_earnings(config: NodeConfig) -> tuple[Earnings, str | None]:
    """Return the newest statements, and the cause if they are older saved ones.

    Raises `ConfigError` if there are none.
    """
    directory, cause = config.state_directory, None
    path, request_path = directory / EARNINGS_FILE, directory / EARNINGS_REQUEST_FILE
    try:
        previous_stat = path.stat() if path.exists() else None
        if is_locked(directory / AGENT_PID_FILE):
            request_path.touch()
            timeout_at = time.monotonic() + _TIMEOUT_S
            while request_path.exists() and time.monotonic() < timeout_at:
                time.sleep(_POLL_INTERVAL_S)
            if not path.exists() or path.stat() == previous_stat:
                cause = f"no router of {config.metro} sent the earnings; see `node status`"
        else:
            cause = f"no agent of this user is running with the state_directory {directory}"
        if cause and not previous_stat:
            raise ConfigError(cause)
        return msgspec.msgpack.decode(path.read_bytes(), type=Earnings), cause
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error


def format_earnings(earnings: Earnings) -> str:
    read_at = time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(earnings.read_at))
    blocks = [_format_statement(each) for each in earnings.statements]
    return "\n\n".join([*(blocks or ["No work or availability yet."]), f"As of {read_at}"])


def _format_statement(statement: Statement) -> str:
    pay = "the operator has set no rates"
    if statement.pay_usd:
        pay = (
            f"${statement.pay_usd}: ${statement.token_pay_usd} for tokens, "
            f"${statement.availability_pay_usd} for availability"
        )
    available_h, paid_h = statement.available_s / 3600, statement.paid_available_s / 3600
    gpus = f"{statement.paid_gpus} of {statement.gpus} GPUs"
    rows = [
        ("Month", f"{statement.month} (UTC)"),
        ("Pay", pay),
        ("Tokens", f"{statement.prompt_tokens:,} prompt, {statement.completion_tokens:,} output"),
        ("Available", f"{available_h:.3f} GPU hours; {paid_h:.3f} paid, on {gpus}"),
        ("Busy", f"{statement.busy_s / 3600:.3f} GPU hours"),
        ("Energy", f"{statement.energy_wh / 1000:.4f} kWh above idle (estimated)"),
        (
            "Attempts",
            f"{statement.attempts:,}; {statement.missed:,} missed, "
            f"{statement.reclaimed:,} of them by power cuts",
        ),
    ]
    return "\n".join(f"{label:<11}{text}" for label, text in rows)
