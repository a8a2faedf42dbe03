"""Prometheus metrics of the sites and their gateways.

Only an operator creates a site. A label whose values a site chooses has a fixed maximum number.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from lomara.protocol import api
from lomara.protocol.gateway_api import GatewayStatus

MAX_GATEWAYS_PER_SITE = 8
MAX_VERSION_COUNT = 10

# By name: the attribute and the description.
_SITE_GAUGES = {
    "boxes": ("box_count", "Known boxes."),
    "online_boxes": ("online_box_count", "Connected boxes."),
    "online_slots": ("online_slot_count", "Slots of the connected boxes."),
    "busy_slots": ("busy_slot_count", "Those that leases hold."),
    "is_paused": ("is_paused", "1 while its administrator has paused it."),
    "is_outside_hours": ("is_outside_hours", "1 outside its allowed hours."),
    "errors": ("error_count", "Failed leases and rejected updates, of the tasks that exist."),
}
_GATEWAY_GAUGES = {
    "workers": ("worker_count", "Live workers. 0: it is offline."),
    "boxes": ("box_count", "Connected boxes."),
    "load": ("load", "The fraction of its busiest worker's credits that is consumed."),
    "reserved_bytes": ("reserved_bytes", "Spool reserved for uploads in progress or held."),
    "spool_bytes": ("spool_bytes", "Usable spool."),
    "certificate_expiry_timestamp_seconds": (
        "certificate_expiry_wall_time",
        "When the certificate of an online gateway expires.",
    ),
}


def collect_site_metrics(sites: Sequence[api.SiteStatus]) -> Iterator[Metric]:
    for name, (attribute, description) in _SITE_GAUGES.items():
        gauge = GaugeMetricFamily(f"lomara_site_{name}", description, labels=["site"])
        for site in sites:
            gauge.add_metric([site.name], getattr(site, attribute))
        yield gauge
    updates = CounterMetricFamily("lomara_site_updates", "Acknowledged updates.", labels=["site"])
    for site in sites:
        updates.add_metric([site.name], site.update_count or 0)
    yield updates


def collect_gateway_metrics(gateways: Sequence[GatewayStatus]) -> Iterator[Metric]:
    by_site = defaultdict(list)
    for gateway in gateways:
        by_site[gateway.site].append(gateway)
    counts = GaugeMetricFamily(
        "lomara_site_gateways", "Gateways that are not revoked.", labels=["site", "state"]
    )
    for site, own in by_site.items():
        online_count = sum(gateway.worker_count > 0 for gateway in own)
        counts.add_metric([site, "online"], online_count)
        counts.add_metric([site, "offline"], len(own) - online_count)
    yield counts
    listed = [gateway for own in by_site.values() for gateway in own[:MAX_GATEWAYS_PER_SITE]]
    for name, (attribute, description) in _GATEWAY_GAUGES.items():
        gauge = GaugeMetricFamily(f"lomara_gateway_{name}", description, labels=["site", "gateway"])
        for gateway in listed:
            if (value := getattr(gateway, attribute)) is not None:
                gauge.add_metric([gateway.site, gateway.name], value)
        yield gauge


def collect_version_metrics(status: api.ClusterStatus) -> Iterator[Metric]:
    description = "The format that every node implements."
    yield GaugeMetricFamily("lomara_cluster_version", description, status.cluster_version)
    gauge = GaugeMetricFamily(
        "lomara_installations", "Machines by software version.", labels=["kind", "version"]
    )
    for kind, counts in (
        ("node", Counter(node.version for node in status.nodes if node.version)),
        ("gateway", Counter(status.gateway_version_counts)),
        ("box", Counter(status.box_version_counts)),
    ):
        listed = dict(counts.most_common(MAX_VERSION_COUNT))
        if other_count := counts.total() - sum(listed.values()):
            listed["other"] = other_count
        for version, count in listed.items():
            gauge.add_metric([kind, version], count)
    yield gauge
