"""A controller that fails over during an aggregation."""

from support.leader import Leader

from lomara.protocol import link
from lomara.protocol.values import Blob


class Failover(Leader):
    """A new leader with a sealed round, which it would give to the `preferred` node."""

    def __init__(self):
        super().__init__()
        self.join_box("box")
        (grant,) = self.collect_orders(link.GrantLeases, 5)
        update = link.Update(grant.leases[0].lease, 1, 1.0, 1.0, {})
        self.report("c", link.SumStored(Blob("0-sum", "digest", 1000, ["a", "b"]), [update]))
        ((self.preferred, order),) = self.collect_deliveries(link.AggregateRound, 60)
        self.round_id = order.inputs.round_id
        self.second, self.third = sorted(set("abc") - {self.preferred})
        self.fail_over()

    def collect_reducers(self, seconds):
        return [node for node, _ in self.collect_deliveries(link.AggregateRound, seconds)]

    def collect_reducers_during_silence(self, nodes, seconds):
        deliveries = self.collect_during_silence(link.AggregateRound, nodes, seconds)
        return [node for node, _ in deliveries]

    def start_aggregation(self):
        for node in "abc":
            self.connect(node)
        assert self.collect_reducers(0.25) == [self.preferred]
