"""A router with plain Sparrow's placement. Its one argument is the configuration file."""

import functools
import sys
from pathlib import Path

from hearthline.config import load_config
from hearthline.process import run_process
from hearthline.router.config import RouterConfig
from hearthline.router.main import serve_router
from hearthline.testbed.peers.sparrow import SparrowPlacer

if __name__ == "__main__":
    read_config = functools.partial(load_config, Path(sys.argv[1]), RouterConfig)
    run_process(serve_router(read_config, SparrowPlacer))
