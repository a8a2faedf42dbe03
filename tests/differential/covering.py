"""A covering array of strength 2."""

import random
from collections.abc import Mapping, Sequence
from itertools import combinations, product

CANDIDATE_COUNT = 200  # For each row.


def list_pairs(row: Mapping[str, str]) -> set[tuple[tuple[str, str], ...]]:
    """A merge family has no local tensors, so its row covers no other pair with them."""
    pairs = set(combinations(sorted(row.items()), 2))
    if row["merging"] == "single":
        return pairs
    return {x for x in pairs if ("local_tensors", "personal") not in x or "merging" in dict(x)}


def create_covering_array(factors: Mapping[str, Sequence[str]], seed: int) -> list[dict[str, str]]:
    """Return rows in which every level of a factor meets every level of each other factor."""
    generator, rows = random.Random(seed), []
    uncovered = {
        ((first, first_level), (second, second_level))
        for first, second in combinations(sorted(factors), 2)
        for first_level, second_level in product(factors[first], factors[second])
    }
    while uncovered:
        required = dict(generator.choice(sorted(uncovered)))
        candidates = [
            {factor: generator.choice(list(levels)) for factor, levels in factors.items()}
            | required
            for _ in range(CANDIDATE_COUNT)
        ]
        rows.append(max(candidates, key=lambda row: len(list_pairs(row) & uncovered)))
        uncovered -= list_pairs(rows[-1])
    return rows
