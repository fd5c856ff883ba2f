"""Runs `hearthline` with the other arguments. SIGUSR1 starts a profile, and SIGUSR2 saves it."""

import cProfile
import signal
import sys
from pathlib import Path

from hearthline.cli import main


def run_profiled(profile_path: Path, arguments: list[str]) -> None:
    profile = cProfile.Profile()

    def save_profile(*_):
        profile.dump_stats(temporary_path := profile_path.with_suffix(".tmp"))
        profile.clear()
        temporary_path.rename(profile_path)

    signal.signal(signal.SIGUSR1, lambda *_: profile.enable())
    signal.signal(signal.SIGUSR2, save_profile)
    main(arguments)


if __name__ == "__main__":
    run_profiled(Path(sys.argv[1]), sys.argv[2:])
