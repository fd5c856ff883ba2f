"""Network addresses in the form HOST:PORT."""

import ipaddress

_MAX_PORT = 65_535


def split_address(address: str) -> tuple[str, int]:
    """Split HOST:PORT, where an IPv6 host is in brackets, or raise `ValueError`."""
    host, _, port = address.rpartition(":")
    # `getaddrinfo` would silently take a larger port modulo 65,536.
    if int(port) > _MAX_PORT:
        raise ValueError(f"{address} has the port {port}, expected at most {_MAX_PORT}")
    return host.strip("[]"), int(port)


def check_addresses(*addresses: str) -> None:
    """Raise `ValueError` unless `split_address` and the resolver accept each of `addresses`."""
    for address in addresses:
        try:
            split_address(address)[0].encode("idna")
        except UnicodeError:
            raise ValueError(f"{address} has an empty, too long or invalid DNS label") from None


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_loopback_address(address: str) -> bool:
    """Return whether only this machine can reach the listener at HOST:PORT."""
    return is_loopback(split_address(address)[0])
