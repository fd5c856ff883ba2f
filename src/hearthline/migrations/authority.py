"""Converts the authority directory of release 0.6.0, whose root forbids issuers."""

from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.certificates import get_path_length


def migrate_authority(authority: Authority) -> None:
    """Call this before `create_issuer`. Change nothing in a current directory."""
    if authority.is_root and not get_path_length(authority.certificate):
        authority.renew_root()
