"""The leader's part of a request to fork a task."""

import time

from lomara.coordinator.api.calls import Action, Call, Change
from lomara.coordinator.api.operations.blobs import review_new_task
from lomara.coordinator.api.operations.versions import select_version
from lomara.core.commands import ForkTask
from lomara.core.tasks.forks import create_fork_spec
from lomara.core.tasks.spec_limits import check_fork_limits
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.experiments_api import ForkRequest
from lomara.protocol.identifiers import create_task_id
from lomara.protocol.tasks import STANDARD_SCALARS


def fork_task(call: Call) -> Change:
    parent, request = call.get_task(), call.decode_body(ForkRequest)
    version, changes = select_version(parent, str(request.version)), request.changes
    metric = changes.get("best_metric")
    if metric in STANDARD_SCALARS and metric != parent.spec.best_metric:
        changes.setdefault("best_mode", None)  # Not the previous metric's mode.
    if "name" in changes:
        raise LomaraError("invalid", "key `name`: give the fork's name apart from its changes")
    spec = create_fork_spec(parent, request.name, changes)
    check_fork_limits(spec, parent.info)
    warnings, outlook = review_new_task(call, spec, parent.info, parent.stored_size)
    budget = parent.info.privacy
    if budget and spec.max_versions and parent.spec.max_versions is None and not parent.has_ended:
        last_version = budget.last_version - spec.max_versions
        warnings.append(
            f"the shared privacy budget now ends {parent.spec.name} at version {last_version}"
        )
    task_id = create_task_id(time.time())
    return Change(
        [ForkTask(parent.spec.name, version.number, spec, task_id, request.reset_optimizer)],
        spec.name,
        f"parent={parent.spec.name} version={version.number} keys={sorted(changes)}",
        api.SubmitResponse(spec.name, version.digest, warnings, outlook),
        is_response_stored=True,
        task_names=(spec.name,),
    )


ACTIONS: tuple[Action, ...] = (fork_task,)
