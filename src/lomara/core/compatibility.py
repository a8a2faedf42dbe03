"""The rules that wait for cluster version 5.

Replicas replay commands, so a cluster at version 4 must compute what release 0.5.0 computes, and
must log and send only what that release decodes. Each predicate names one rule, command or message
of version 5. Only this module compares the cluster version, so the predicates and their other
branches can be deleted together. cluster/upgrade.py converts the state when the version rises.
"""

from lomara.core.state import ClusterState
from lomara.protocol.link import WorkerInfo


def _has_version_5(state: ClusterState) -> bool:
    return state.cluster_version >= 5


# Local tensors.


def guards_local_tensors(state: ClusterState) -> bool:
    """Their leases await the previous receipt, and end with a withdrawal from a source."""
    return _has_version_5(state)


# Blobs, receipts and histories.


def has_user_record(state: ClusterState) -> bool:
    """Whether state.user_serials is kept. Otherwise only the audit log has users' serials."""
    return _has_version_5(state)


def moves_residual_history(state: ClusterState) -> bool:
    """Whether a cell may send ResidualsMoved."""
    return _has_version_5(state)


# Operations across cells.


def prepares_rollback(state: ClusterState) -> bool:
    """Whether the root may log RevokeTraining."""
    return _has_version_5(state)


def resets_lowered_lease_quotas(state: ClusterState) -> bool:
    """Whether a lowered max_leases sets each cell's part to 0, until the root divides it again."""
    return _has_version_5(state)


def counts_sampled_boxes(state: ClusterState) -> bool:
    """Whether a RoundCount may have sampled_counts."""
    return _has_version_5(state)


def releases_moved_contributors(state: ClusterState) -> bool:
    """Whether a job has moved_contributors, and so a cell may send ContributorsReleased."""
    return _has_version_5(state)


def ends_pooled_moves(state: ClusterState) -> bool:
    """Whether a site's move revokes the held updates that can enter no sum."""
    return _has_version_5(state)


def keeps_reopened_metrics(state: ClusterState) -> bool:
    """Whether each sum has the training metrics of its updates, for a reopened round."""
    return _has_version_5(state)


def packs_parts(state: ClusterState) -> bool:
    """Whether a cell's part may have packed_entries, and so an AggregateRound."""
    return _has_version_5(state)


def reads_pending_counts(state: ClusterState) -> bool:
    """Whether the root needs a cell's pending lease IDs only to list them."""
    return _has_version_5(state)


# Evaluations and the best version.


def has_evaluation_record(state: ClusterState) -> bool:
    """Whether evaluations follow evaluations/record.py, and not evaluations/version_4."""
    return _has_version_5(state)


def accepts_base_scalars(state: ClusterState) -> bool:
    """Whether an update's scalars can count for its base version: see updates/base_metrics.py."""
    return _has_version_5(state)


# The keys of a task.


def tracks_key_effects(state: ClusterState) -> bool:
    """A change or a fork respects the open round's sites, rounding, optimizer state and quota."""
    return _has_version_5(state)


# Merged jobs and the limits on an update.


def has_own_head_rules(state: ClusterState) -> bool:
    """A merged member's head has its own learning rate, work scale and statistics."""
    return _has_version_5(state)


def packs_member_weights(state: ClusterState) -> bool:
    """An update's `members` are in its round's member_table, and not in its entry."""
    return _has_version_5(state)


def delegates_manifests(state: ClusterState) -> bool:
    """Whether every worker reads AggregateRound.member_table. It changes no replicated state."""
    workers = state.workers.values()
    return _has_version_5(state) or all(
        x.info.site or x.info.max_cluster_version >= 5 for x in workers
    )


def accepts_fractional_counts(state: ClusterState) -> bool:
    """Whether an update or an evaluation may have a sample count that is a float."""
    return _has_version_5(state)


def bounds_model_norm(state: ClusterState) -> bool:
    """A job's model_norm follows only a majority's steps, and a fork inherits its version's."""
    return _has_version_5(state)


# Lossy encodings.


def accepts_exact_statistics(state: ClusterState) -> bool:
    """Whether an `int8` update may have exact tensors, which a worker of 0.5.0 rejects."""
    return _has_version_5(state)


def reads_fetch_priority(worker: WorkerInfo) -> bool:
    """Whether the worker reads GetBlob.is_awaited. It changes no replicated state."""
    return worker.max_cluster_version >= 5


def reports_backlog(worker: WorkerInfo) -> bool:
    """Whether the worker answers GetBacklog. It changes no replicated state."""
    return worker.max_cluster_version >= 5


def copies_versions_as_patches(state: ClusterState) -> bool:
    """Whether a reducer may send PutPatchedBlob."""
    return _has_version_5(state)


def packs_residuals(state: ClusterState) -> bool:
    """Whether an optimizer state may have residuals in 16 bits."""
    return _has_version_5(state)


def accepts_slice_scales(state: ClusterState) -> bool:
    """Whether a `quantized` update may have scaled chunks, and an `int8` one bfloat16 tensors."""
    return _has_version_5(state)


def drops_keyframe_on_failure(state: ClusterState) -> bool:
    """Whether a job drops its keyframe after a lease of it has failed."""
    return _has_version_5(state)


def omits_pending_settings(state: ClusterState) -> bool:
    """Whether a job's definition lacks the `config` and `tensor_order` of pending changes."""
    return _has_version_5(state)


def resumes_complete_tasks(state: ClusterState) -> bool:
    """Whether a cancelled task that has its last version resumes, to be evaluated."""
    return _has_version_5(state)


def preempts_offline_leases(state: ClusterState) -> bool:
    """Whether PreemptLease revokes a lease that has stopped because its box is offline."""
    return _has_version_5(state)


# Sums of sites with min_sum_size.


def accepts_incomplete_sums(state: ClusterState) -> bool:
    """Whether a gateway may report SumIncomplete."""
    return _has_version_5(state)


def forces_native_updates(state: ClusterState) -> bool:
    """Whether a site with a small min_sum_size is leased no `int8` or `bfloat16` update."""
    return _has_version_5(state)


def keeps_reserved_sums(state: ClusterState) -> bool:
    """Whether a task's change keeps the leases of a sum that may have left its site."""
    return _has_version_5(state)


def has_unextended_gateway_wait(state: ClusterState) -> bool:
    """Whether the wait for an offline gateway is bounded by the lease's timeout as granted."""
    return _has_version_5(state)


# Reports of boxes, and the bounds on a batch.
