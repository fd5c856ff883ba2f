"""An event loop for tests of long timeouts."""

import asyncio


class VirtualLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of waiting."""

    def __init__(self):
        super().__init__()
        self._now, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self._now

    def _advance_time(self, timeout_s):
        self._now += timeout_s
        return []
