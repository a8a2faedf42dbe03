"""Updates for tests of a gateway's rules."""

from lomara.protocol.link import Update


def create_update(lease, norm=1.0, weight=10, loss=1.0):
    return Update(lease, weight, float(weight), norm, {"task": {"loss": loss}})
