"""sglang-router, with the policy that did best. See journal/peers.md."""

import importlib.util
import sys

from hearthline.config import ConfigError
from hearthline.testbed.peers.config import ProxyConfig

_OPTIONS = {
    "policy": "cache_aware",
    "health-check-interval-secs": 1,
    "health-check-timeout-secs": 1,
    "health-failure-threshold": 1,
    "health-success-threshold": 1,
    "worker-startup-check-interval": 1,
    "retry-initial-backoff-ms": 1,
    "cb-timeout-duration-secs": 1,
    "shutdown-grace-period-secs": 1,
    "history-backend": "none",
    "log-level": "error",
}


def find_program() -> list[str]:
    """Return the start of the command line, or raise `ConfigError`."""
    if importlib.util.find_spec("sglang_router") is None:
        raise ConfigError(
            "policy sglang-router needs the extra `peers`: pip install sglang-router==0.3.2"
        )
    # One thread, like a Hearthline router. The default costs about 70% more CPU time.
    environment = ["HF_HUB_OFFLINE=1", "TOKIO_WORKER_THREADS=1"]
    return ["env", *environment, sys.executable, "-m", "sglang_router.launch_router"]


def prepare_arguments(config: ProxyConfig) -> list[str]:
    """Return the rest of the command line."""
    options = _OPTIONS | {
        "host": config.host,
        "port": config.port,
        "prometheus-host": config.host,
        "prometheus-port": config.admin_port,
    }
    flags = [f"--{name}={value}" for name, value in options.items()]
    return [*flags, "--worker-urls", *(backend.url for backend in config.backends)]
