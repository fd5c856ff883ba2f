"""The `hearthline` command.

Each subcommand is the `command` object of the module with its name. Modules load on demand, so
a node agent does not pay for the router's imports.
"""

import gc
import importlib
import pkgutil
import signal
import sys
from types import ModuleType

import click

from hearthline.config import ConfigError


def _import_without_collections(name: str) -> ModuleType:
    """Import `name` with the garbage collector off.

    Imports leave almost no garbage, so collecting only slows a command's start and exit.
    """
    if name in sys.modules:
        return sys.modules[name]
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()


def _restore_signal_mask(mask: set[int | signal.Signals]) -> None:
    signal.sigtimedwait([signal.SIGHUP], 0)  # A pending one would replace the exit code.
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        names = (module.name for module in pkgutil.iter_modules(__path__))
        return sorted(name.replace("_", "-") for name in names if not name.startswith("_"))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        module = _import_without_collections(f"{__name__}.{cmd_name.replace('-', '_')}")
        command: click.Command = module.command
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] == "router":  # A reload during its imports and start waits for its handler.
            mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
            ctx.call_on_close(lambda: _restore_signal_mask(mask))
        return super().resolve_command(ctx, args)

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except ConfigError as error:
            failure = click.ClickException(str(error))
            failure.exit_code = 2  # type: ignore[misc]  # `bench` reserves 1 for violations.
            raise failure from error


@click.group(cls=_LazyGroup)
@click.version_option(package_name="hearthline")
def main() -> None:
    """Route LLM inference requests to GPUs in homes."""
