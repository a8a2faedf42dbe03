"""A private task's epsilon for each version, from OpenDP.

Each version is one Gaussian mechanism on all boxes. Leases are not random, so no amplification by
sampling is claimed. A box's data may be replaced by any other, which moves its clipped update by
up to twice clip_norm.
"""

import math
from bisect import bisect_right
from functools import lru_cache

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import PrivacyBudget, PrivacySpec

SENSITIVITY = 2.0  # In units of clip_norm.
MAX_VERSION_COUNT = 100_000
MAX_NOISE_MULTIPLIER = 1e9
# Epsilon is stored for versions this far apart, and rounded up to the next of them.
_VERSION_RATIO = 1.02
_CALIBRATION_STEP_COUNT = 30


def compute_epsilon(noise_multiplier: float, version_count: int, delta: float) -> float:
    # Importing it takes 0.2 s, which a coordinator without private tasks does not spend.
    import opendp.prelude as dp

    dp.enable_features("contrib")
    space = dp.atom_domain(T=float, nan=False), dp.absolute_distance(T=float)
    mechanism = dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, scale=noise_multiplier))
    # Composing n Gaussian mechanisms equals one whose sensitivity is sqrt(n) times as large.
    profile = mechanism.map(SENSITIVITY * math.sqrt(version_count))  # type: ignore[no-untyped-call]
    try:
        return float(profile.epsilon(delta))
    except dp.OpenDPException as error:
        if error.variant != "Overflow":
            raise
        return math.inf


@lru_cache(maxsize=64)
def plan_budget(privacy: PrivacySpec, max_versions: int | None) -> PrivacyBudget:
    """This takes up to a few seconds."""
    if max_versions == 0:
        raise LomaraError("invalid", "max_versions=0: a task with [privacy] cannot evaluate")
    if (max_versions or 0) > MAX_VERSION_COUNT:
        raise LomaraError(
            "too_large", f"{max_versions=}; a private task has at most {MAX_VERSION_COUNT}"
        )
    noise_multiplier = privacy.noise_multiplier
    if noise_multiplier is None:
        assert max_versions is not None
        noise_multiplier = _calibrate_noise(privacy, max_versions)

    def get_epsilon(version_count: int) -> float:
        return compute_epsilon(noise_multiplier, version_count, privacy.delta)

    counts = range(1, MAX_VERSION_COUNT + 1)
    last_version = bisect_right(counts, privacy.max_epsilon, key=get_epsilon)
    if last_version == 0:
        raise LomaraError(
            "invalid",
            f"one version with privacy.noise_multiplier={noise_multiplier:g} costs epsilon "
            f"{get_epsilon(1):.4g}, above privacy.max_epsilon={privacy.max_epsilon:g}",
        )
    numbers = {last_version, min(max_versions or last_version, last_version)}
    number = 1
    while number < last_version:
        numbers.add(number)
        number = max(number + 1, int(number * _VERSION_RATIO))
    versions = sorted(numbers)
    # OpenDP takes ten times as long for an epsilon of 0 as for another.
    zero_count = bisect_right(versions, 0.0, key=get_epsilon)
    epsilons = [(version, 0.0) for version in versions[:zero_count]]
    epsilons += [(version, get_epsilon(version)) for version in versions[zero_count:]]
    return PrivacyBudget(noise_multiplier, epsilons, last_version)


def _calibrate_noise(privacy: PrivacySpec, version_count: int) -> float:
    """Return about the least noise multiplier with which version_count versions fit the budget."""
    low, high = 1e-3, MAX_NOISE_MULTIPLIER
    for _ in range(_CALIBRATION_STEP_COUNT):
        middle = math.sqrt(low * high)
        if compute_epsilon(middle, version_count, privacy.delta) <= privacy.max_epsilon:
            high = middle
        else:
            low = middle
    return high
