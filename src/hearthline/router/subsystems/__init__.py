"""The four parts of a router. Each builds its components, and lists their background loops.

Each uses only those before it: storage, capacity, execution, ingress.
"""

from collections.abc import Coroutine
from typing import Any, TypeAlias

Loop: TypeAlias = Coroutine[Any, Any, None]
