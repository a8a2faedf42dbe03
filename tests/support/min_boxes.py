"""Boxes that declare min_boxes."""

from msgspec.structs import replace

from lomara.protocol import link
from lomara.protocol.box import Hello, PrivacyRules


def declare_min_boxes(site, box, min_boxes, uploaded=()):
    capacity = replace(site.state.boxes[box].capacity, privacy=PrivacyRules(min_boxes=min_boxes))
    site.report(link.BoxJoined(2, Hello(1, box, "site", capacity, [], list(uploaded))))
