"""The sockets that serve an engine's URL, and the processes that hold them."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Sequence
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path
from typing import NamedTuple, TypeAlias

import psutil

IpAddress: TypeAlias = IPv4Address | IPv6Address

_TCP_LISTEN = "0A"
_RESOLVE_RETRY_DELAY_S = 1.0


class Listener(NamedTuple):
    address: IpAddress
    user_id: int
    inode: int


def parse_host(host: str) -> list[IpAddress] | None:
    """Return the addresses of `host`, or None if it needs `resolve_host`."""
    with contextlib.suppress(ValueError):
        return list(map(_parse_address, ("::1", "127.0.0.1") if host == "localhost" else (host,)))
    return None


async def resolve_host(host: str) -> list[IpAddress]:
    while True:
        with contextlib.suppress(OSError, ValueError):
            results = await asyncio.get_running_loop().getaddrinfo(host, None)
            return [_parse_address(str(result[4][0])) for result in results]
        await asyncio.sleep(_RESOLVE_RETRY_DELAY_S)


def list_listeners(addresses: Sequence[IpAddress] | None, port: int) -> set[Listener]:
    """Return the sockets that can accept a connection to `addresses`, where None is any address."""
    paths = Path("/proc/self/net").glob("tcp*")  # proc_net(5) has the format.
    rows = [line.split() for path in paths for line in path.read_text().splitlines()[1:]]
    listeners = {
        Listener(_decode_address(row[1].partition(":")[0]), int(row[7]), int(row[9]))
        for row in rows
        if row[3] == _TCP_LISTEN and row[1].endswith(f":{port:04X}")
    }
    if addresses is None:
        return listeners
    return {each for address in addresses for each in _select_listeners(listeners, address)}


def holds_listeners(
    process: psutil.Process, listeners: set[Listener], *, shares_user: bool = False
) -> bool:
    """Return whether `process` and its descendants hold all of `listeners`.

    Another user's descriptors are hidden. A socket is then attributed by elimination: it belongs
    to that user, who has no process outside the tree. With `shares_user`, its user suffices.
    """
    members, remaining = {process, *process.children(recursive=True)}, listeners
    for member in members:
        with contextlib.suppress(psutil.Error, FileNotFoundError, ProcessLookupError):
            try:
                targets = _list_descriptor_targets(member.pid)
            except PermissionError:
                user_id = member.uids().effective
                if shares_user or _list_user_processes(user_id) <= members:
                    remaining = {each for each in remaining if each.user_id != user_id}
            else:
                remaining = {each for each in remaining if f"socket:[{each.inode}]" not in targets}
    return not remaining


def is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def _select_listeners(listeners: set[Listener], address: IpAddress) -> list[Listener]:
    """Return the listeners that get connections to `address`.

    The kernel prefers the exact address, then its family's wildcard, then that of IPv6.
    """
    if address.is_unspecified:
        address = ip_address("127.0.0.1" if address.version == 4 else "::1")
    wildcards = (type(address)(0), IPv6Address(0)) if _is_local(address) else ()
    for bound_address in (address, *wildcards):
        if selected := [each for each in listeners if each.address == bound_address]:
            return selected
    return []


def _is_local(address: IpAddress) -> bool:
    family = socket.AF_INET if address.version == 4 else socket.AF_INET6
    with contextlib.suppress(OSError), socket.socket(family) as probe:
        probe.bind((str(address), 0))
        return True
    return False


def _parse_address(value: str | bytes) -> IpAddress:
    address = ip_address(ip_address(value).packed)  # The packed form has no scope ID.
    return address.ipv4_mapped or address if isinstance(address, IPv6Address) else address


def _decode_address(text: str) -> IpAddress:
    words = [int(text[index : index + 8], 16) for index in range(0, len(text), 8)]
    return _parse_address(struct.pack(f"={len(words)}I", *words))


def _list_descriptor_targets(process_id: int) -> set[str]:
    targets = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    return targets


def _list_user_processes(user_id: int) -> set[psutil.Process]:
    processes = psutil.process_iter(["uids"])
    return {p for p in processes if user_id in (p.info["uids"] or ()) and is_alive(p)}
