"""The versions of the software, and the cluster version, which lets an upgrade roll.

The cluster version is committed, and is the format of the log. A release that adds a command, a
rule or a link message raises MAX_CLUSTER_VERSION, and uses the addition only while
`state.cluster_version` is at least that. The leader raises the cluster version once every node and
gateway implements it. Until then they work beside those of the previous release.
"""

import re

MAX_CLUSTER_VERSION = 5  # The highest that this release implements.
# Of a box's upgrade request. Unlike a field of its Hello, a worker of any release accepts it.
VERSION_HEADER = "lomara-version"
UNKNOWN_VERSION = "unknown"  # The releases before 0.5.0 report none.

_VERSION_PATTERN = re.compile(r"[0-9]{1,4}(\.[0-9]{1,4}){2}(\+s[0-9a-f]{8})?")


def filter_version(reported: str) -> str:
    """Return a site's reported version, or an empty string. No free text leaves a site."""
    return reported if _VERSION_PATTERN.fullmatch(reported) else ""
