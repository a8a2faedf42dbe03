"""What a process knows about its sites' gateways."""

from lomara.protocol.box import SiteGateways
from lomara.protocol.gateways import split_gateway_address

_NO_GATEWAYS = SiteGateways(())


class KnownGateways:
    def __init__(self) -> None:
        self._sites: dict[str, SiteGateways] = {}

    def get(self, site: str) -> SiteGateways:
        return self._sites.get(site, _NO_GATEWAYS)

    def update(self, site: str, gateways: SiteGateways, *, is_from_gateway: bool = False) -> None:
        """Only the site's own gateway can lower min_sum_size."""
        addresses = tuple(
            address
            for address in gateways.control_addresses
            if split_gateway_address(address)[0] == site
        )
        floor = 1 if is_from_gateway else self.get(site).min_sum_size
        self._sites[site] = SiteGateways(addresses, max(floor, gateways.min_sum_size))
