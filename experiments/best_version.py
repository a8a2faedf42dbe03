"""Compares rules for the best version on synthetic accuracies. See journal/evaluation-panel.md.

Prints each rule's regret in points of accuracy: the whole fleet's accuracy of the truly best
version, minus that of the selected one.
"""

import numpy as np

SITE_COUNT, BOXES_PER_SITE, VERSION_COUNT, SEED_COUNT = 10, 20, 40, 300
PANEL_SIZE, ROUND_SIZE = 10, 30
SITES = np.repeat(np.arange(SITE_COUNT), BOXES_PER_SITE)


def create_accuracies(random):
    """Return [version, box]. Sites differ in their level, and in the version at which they peak."""
    versions = np.arange(VERSION_COUNT)[:, None]
    peaks = random.normal(25, 6, SITE_COUNT)[SITES]
    levels = random.normal(0.8, 0.08, SITE_COUNT)[SITES] + random.normal(0, 0.03, len(SITES))
    noise = random.normal(0, 0.005, (VERSION_COUNT, len(SITES)))
    return levels - 0.1 * ((versions - peaks) / 25) ** 2 + noise


def draw_boxes(random, count):
    return [random.choice(len(SITES), count, replace=False) for _ in range(VERSION_COUNT)]


def draw_panels(random, replacement_rate, is_stratified=True):
    """Each version replaces a member with that probability, by a box of the same site."""
    panel = np.arange(SITE_COUNT) * BOXES_PER_SITE
    if not is_stratified:
        panel = draw_boxes(random, PANEL_SIZE)[0]
    panels = []
    for _ in range(VERSION_COUNT):
        others = SITES[panel] * BOXES_PER_SITE + random.integers(BOXES_PER_SITE, size=PANEL_SIZE)
        panel = np.where(random.random(PANEL_SIZE) < replacement_rate, others, panel)
        panels.append(panel)
    return panels


def select_by_means(accuracies, boxes):
    return np.argmax([row[names].mean() for row, names in zip(accuracies, boxes, strict=True)])


def select_by_common_boxes(accuracies, boxes, evaluates_again=False):
    best = 0
    for version, names in enumerate(boxes):
        common = names if evaluates_again else np.intersect1d(names, boxes[best])
        if (accuracies[version, common] - accuracies[best, common]).sum() > 0:
            best = version
    return best


def select_by_common_sites(accuracies, boxes):
    def get_values(version, site):
        return accuracies[version, boxes[version][SITES[boxes[version]] == site]]

    best = 0
    for version in range(VERSION_COUNT):
        sites = np.intersect1d(SITES[boxes[version]], SITES[boxes[best]])
        pairs = [(get_values(version, site), get_values(best, site)) for site in sites]
        if sum(min(len(x), len(y)) * (x.mean() - y.mean()) for x, y in pairs) > 0:
            best = version
    return best


def select_versions(random, accuracies):
    """Return the version that each rule selects."""
    free_boxes, rounds = draw_boxes(random, PANEL_SIZE), draw_boxes(random, ROUND_SIZE)
    selected = {
        "any free boxes, means": select_by_means(accuracies, free_boxes),
        "any free boxes, common sites": select_by_common_sites(accuracies, free_boxes),
        "any free boxes, common boxes": select_by_common_boxes(accuracies, free_boxes),
        "panel of one site": select_by_means(accuracies, [np.arange(PANEL_SIZE)] * VERSION_COUNT),
        "random panel": select_by_means(accuracies, draw_panels(random, 0, is_stratified=False)),
        "training, means": select_by_means(accuracies, rounds),
        "training, common sites": select_by_common_sites(accuracies, rounds),
        "training, common boxes": select_by_common_boxes(accuracies, rounds),
    }
    for rate in (0, 0.05, 0.3, 0.7):
        panels, name = draw_panels(random, rate), f"stratified panel, {rate:.0%} replaced"
        selected[f"{name}, means"] = select_by_means(accuracies, panels)
        selected[f"{name}, common boxes"] = select_by_common_boxes(accuracies, panels)
        selected[f"{name}, best evaluated again"] = select_by_common_boxes(accuracies, panels, True)
    return selected


def main():
    regrets = {}
    for seed in range(SEED_COUNT):
        random = np.random.default_rng(seed)
        accuracies = create_accuracies(random)
        means = accuracies.mean(axis=1)
        for rule, version in select_versions(random, accuracies).items():
            regrets.setdefault(rule, []).append(100 * (means.max() - means[version]))
    for rule, values in regrets.items():
        print(f"{rule:56} mean {np.mean(values):.2f}, maximum {np.max(values):.2f}")


if __name__ == "__main__":
    main()
