"""The grant that a box receives for the leader's order."""

from types import SimpleNamespace

from lomara.aggregator.grants import create_grant
from lomara.aggregator.tickets import create_ticket


def create_box_grant(order):
    """Convert the order's only lease as a worker does, except that the ticket is empty."""
    (lease,) = order.leases
    context = SimpleNamespace(issue_ticket=lambda *_: "", link=SimpleNamespace(frame_wall_time=0.0))
    ticket = create_ticket(order.terms, lease, "site")
    return create_grant(context, order, lease, ticket, "127.0.0.1:1", 0.0)
