"""Workers' reports of their health."""

from lomara.protocol import link


def report_health(leader):
    """Return the health by node, which the workers' later frames carry."""
    healths, report = {}, leader.report

    def report_with_health(node, *reports):
        leader.credits = link.Credits(1e3, 1e9, 32, health=healths.get(node))
        report(node, *reports)

    leader.report = report_with_health
    return healths
