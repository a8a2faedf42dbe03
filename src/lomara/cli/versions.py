"""The display of counts by software version."""

from collections import Counter
from collections.abc import Mapping


def describe_version_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count} on {version}" for version, count in Counter(counts).most_common())
