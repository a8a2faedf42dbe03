"""What the leader tells a worker about the bases of a round's normalization statistics."""

from msgspec import field

from lomara.protocol.values import Blob, Record

BaseWeights = dict[int, float]  # The total discounted weight of the updates, by base version.


class StatisticsPlan(Record):
    """The optimizer state has the statistics of every earlier base that is not in base_models."""

    latest_version: int
    base_weights: BaseWeights  # Empty: a base is lost, and the statistics do not change.
    kept_versions: tuple[int, ...] = ()  # The bases of later rounds, for the next state.
    # By task, for the heads whose weights are not those of the trunk.
    head_base_weights: dict[str, BaseWeights] = field(default_factory=dict)
    # By version, each member's model. Needed only after an upgrade or the loss of a state.
    base_models: dict[int, list[Blob]] = field(default_factory=dict)
