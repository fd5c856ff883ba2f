"""The rule for spreading a metro's journal replicas over sites."""

from collections import Counter
from collections.abc import Sequence

from hearthline.replica.rules import count_majority


def check_replica_sites(metro_name: str, site_count: int, replica_sites: Sequence[str]) -> None:
    """Raise `ValueError` if the loss of one of several sites would stop the metro's journal."""
    [(site, count)] = Counter(replica_sites).most_common(1)
    if site_count > 1 and count >= count_majority(len(replica_sites)):
        raise ValueError(
            f"the site {site} of {metro_name} has a majority of the journal replicas ({count} of "
            f"{len(replica_sites)}), so its loss would stop the metro: spread them over at least "
            "3 sites, or use one site"
        )
