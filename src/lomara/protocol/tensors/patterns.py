"""fnmatch patterns of tensor names. A task's patterns may spell out thousands of names."""

import fnmatch
import glob
import re
from collections.abc import Callable, Set
from functools import lru_cache

_ESCAPED_CHARACTER = re.compile(r"\[([*?[])\]")
_MATCHER_CACHE_SIZE = 32  # Each grant and order has its own tuples, which can be large.


def _parse_literal(pattern: str) -> str | None:
    """Return the only name that `pattern` matches, or None if it may match several."""
    name = _ESCAPED_CHARACTER.sub(r"\1", pattern)
    return name if glob.escape(name) == pattern else None


class _IdentityKey:
    """A cache key that takes constant time to hash and to compare, unlike its tuple."""

    __slots__ = ("patterns",)

    def __init__(self, patterns: tuple[str, ...]) -> None:
        self.patterns = patterns

    def __hash__(self) -> int:
        return id(self.patterns)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _IdentityKey) and other.patterns is self.patterns


@lru_cache(maxsize=_MATCHER_CACHE_SIZE)
def _create_matcher(key: _IdentityKey) -> Callable[[str], bool]:
    literals = {pattern: _parse_literal(pattern) for pattern in key.patterns}
    names = set(literals.values())
    wildcards = [fnmatch.translate(pattern) for pattern, x in literals.items() if x is None]
    if not wildcards:
        return names.__contains__
    match = re.compile("|".join(wildcards)).match
    return lambda name: name in names or match(name) is not None


def matches_any(name: str, patterns: tuple[str, ...]) -> bool:
    """A loop must pass the same tuple for each name, not an equal one."""
    return bool(patterns) and _create_matcher(_IdentityKey(patterns))(name)


def select_matches(names: Set[str], pattern: str) -> set[str]:
    literal = _parse_literal(pattern)
    if literal is not None:
        return {literal} if literal in names else set()
    return set(filter(re.compile(fnmatch.translate(pattern)).match, names))
