"""Which boxes of a round had a finite training metric, to compare rounds on their common boxes."""

import heapq
import zlib

from lomara.core.state import BoxSamples

MAX_SAMPLED_BOX_COUNT = 256


def add_box_samples(totals: BoxSamples, added: BoxSamples) -> None:
    """A full sample keeps the names with the least hashes, so rounds keep the same boxes."""
    for metric, boxes in added.items():
        sample = totals.setdefault(metric, {})
        for box, is_finite in boxes.items():
            sample[box] = is_finite and sample.get(box, True)
        if len(sample) > MAX_SAMPLED_BOX_COUNT:
            count = MAX_SAMPLED_BOX_COUNT // 2
            names = heapq.nsmallest(count, sample, key=lambda x: (zlib.crc32(x.encode()), x))
            totals[metric] = {name: sample[name] for name in names}
