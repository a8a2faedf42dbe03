"""What a submission or a change is told about its `sites`, `evaluation_sites` and `min_sites`."""

import difflib
from collections import Counter

from msgspec.structs import replace

from lomara.core.boxes.site_rules import get_declared_capacity
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_selection import is_exclusion, is_site_selected, list_named_sites
from lomara.protocol.tasks import TaskSpec


def _list_known_sites(state: ClusterState) -> set[str]:
    """A site is known from its first enrolment token on."""
    return {
        *state.enrolled_boxes.values(),
        *(box.site for box in state.boxes.values()),
        *(token.site for token in state.enrolment_tokens.values()),
        *state.site_rules,
        *state.named_sites,
    }


def check_site_names(state: ClusterState, spec: TaskSpec) -> None:
    """A misspelt `!site` would train on the hospital that the researcher means to hold out."""
    if not (spec.sites or spec.evaluation_sites):
        return
    known_sites = _list_known_sites(state)
    for key in ("sites", "evaluation_sites"):
        for site in list_named_sites(getattr(spec, key)):
            if site not in known_sites:
                spellings = {name.lower(): name for name in known_sites}
                matches = difflib.get_close_matches(site.lower(), spellings, n=1)
                suggestion = f" (the closest is {spellings[matches[0]]!r})" if matches else ""
                raise LomaraError(
                    "invalid",
                    f"task {spec.name!r}: key `{key}`: the cluster has no site {site!r}"
                    f"{suggestion}; `lomara sites` lists them",
                )


def has_unnamed_sites(state: ClusterState, spec: TaskSpec) -> bool:
    """Whether the scheduler cannot tell the selected boxes from others until `spec` commits."""
    return not state.named_sites.issuperset(list_named_sites(spec.get_site_selection()))


def omit_unnamed_sites(state: ClusterState, spec: TaskSpec) -> TaskSpec:
    if has_unnamed_sites(state, spec):
        return replace(spec, sites=None, evaluation_sites=None)
    return spec


def list_site_warnings(state: ClusterState, spec: TaskSpec) -> list[str]:
    """The root has no record of other cells' boxes, so it assumes that all have the dataset."""
    if not (spec.sites or spec.evaluation_sites or spec.min_sites > 1):
        return []
    counts = Counter(
        box.site
        for box in state.boxes.values()
        if spec.dataset in get_declared_capacity(box).datasets
    )
    if state.active_cells:
        sites = state.enrolled_boxes.values()
        counts.update(site for site in sites if state.get_site_cell(site) != state.cell)
    warnings = [
        f"no box of site {site!r}, which is in `{key}`, has dataset {spec.dataset!r}"
        for key in ("sites", "evaluation_sites")
        if (selection := getattr(spec, key)) and not is_exclusion(selection)
        for site in selection
        if site not in counts
    ]
    training_sites = [site for site in counts if is_site_selected(spec.sites, site)]
    selection = spec.get_site_selection(is_evaluation=True)
    training_count = sum(counts[site] for site in training_sites)
    evaluation_count = sum(counts[site] for site in counts if is_site_selected(selection, site))
    subject = f"the selected sites have dataset {spec.dataset!r} on"
    if spec.max_versions != 0 and spec.min_sites > max(1, len(training_sites)):
        warnings.append(
            f"a round needs min_sites={spec.min_sites} sites, but only {len(training_sites)} that "
            f"it may train at have dataset {spec.dataset!r}"
        )
    if spec.sites and spec.max_versions != 0 and training_count < spec.min_updates:
        warnings.append(f"min_updates={spec.min_updates}, but {subject} {training_count} boxes")
    if selection and evaluation_count < spec.evaluation_box_count:
        required = f"evaluation_box_count={spec.evaluation_box_count}"
        warnings.append(f"{required}, but {subject} {evaluation_count} boxes")
    return warnings
