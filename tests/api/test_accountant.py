from unittest import mock

import pytest

from lomara.coordinator.api import accountant
from lomara.protocol.tasks import PrivacySpec


@pytest.mark.parametrize("noise_multiplier", [1e9, 2e8])
def test_few_epsilons_of_zero_are_computed(noise_multiplier):
    privacy = PrivacySpec(1.0, 8.0, noise_multiplier=noise_multiplier)
    with mock.patch.object(accountant, "compute_epsilon", wraps=accountant.compute_epsilon) as spy:
        budget = accountant.plan_budget.__wrapped__(privacy, None)

    assert spy.call_count < 120
    for version, epsilon in budget.epsilons[::-50]:
        assert epsilon == accountant.compute_epsilon(noise_multiplier, version, privacy.delta)
