"""A new field of a job, a task or a round must be sent between cells, or listed here."""

import pytest

from lomara.core.cells.messages import ExtendedRoundPart, JobDefinition, TaskDefinition
from lomara.core.state import Job, Round, Task

# Each cell derives these from the definition, or keeps its own value.
LOCAL_FIELDS = {
    Job: "name members tenants scalars task_ids frozen_bytes quantization demand demand_time "
    "open_round sealed_round leases contributors norms norm_rejections invalid_boxes empty_members "
    "pending_evaluations evaluation_review_time mean_patch_count quota is_stalled next_leases "
    "review_index queued_leases moved_contributors",
    Task: "job versions kept_versions panel open_evaluations evaluation_retries running_count "
    "acknowledged_count site_update_counts error_counts site_error_counts last_errors "
    "last_rejection",
    Round: "id open_time minimum_time delayed_end_time boxes empty_boxes scarce_members "
    "sites refused_boxes remote is_sent root_open_time sum_metrics",
}
# Only the root reads these.
ROOT_FIELDS = {
    Job: "optimizer_state_id optimizer_members stored_base_versions may_have_statistics "
    "recent_staleness head_staleness summaries trunk_id is_minimum_raised remote_sums "
    "is_training_revoked",
    Task: "changes site_metrics splits dominant_box was_paused rankings initial_digest "
    "has_replaced_trunk initial_weight is_released archives parent stop_version "
    "stopping_start_version evaluation_record is_optimizer_reset",
    Round: "due_time duplicate_count awaited_cells packed_parts",
}


@pytest.mark.parametrize(
    ("record", "message"),
    [(Job, JobDefinition), (Task, TaskDefinition), (Round, ExtendedRoundPart)],
)
def test_every_field_is_sent_or_local_or_the_roots(record, message):
    unsent_fields = set(record.__struct_fields__) - set(message.__struct_fields__)

    assert unsent_fields == {*LOCAL_FIELDS[record].split(), *ROOT_FIELDS[record].split()}
