"""The deterministic state machine: commands in, orders out."""

from typing import assert_never

from msgspec.structs import replace

from lomara.core import blobs, commands
from lomara.core.boxes import connections as boxes
from lomara.core.boxes import site_rules as sites
from lomara.core.cells import counts, inbox, membership, moves
from lomara.core.cells.changes import send_changes
from lomara.core.cells.outbox import broadcast_setting
from lomara.core.cluster import requests
from lomara.core.cluster import restore as history
from lomara.core.cluster.upgrade import raise_cluster_version
from lomara.core.compatibility import has_evaluation_record
from lomara.core.context import Context
from lomara.core.evaluations import budget
from lomara.core.evaluations import results as evaluations
from lomara.core.jobs import composition as jobs
from lomara.core.jobs import demand
from lomara.core.jobs.dormancy import is_dormant
from lomara.core.leases import elastic, queued, slices
from lomara.core.leases import lifecycle as leases
from lomara.core.leases.extensions import extend_lease
from lomara.core.leases.reservations import record_incomplete_sum, reserve_members
from lomara.core.rounds import direct, publication
from lomara.core.rounds import sealing as rounds
from lomara.core.state import Job, Worker
from lomara.core.tasks import administration as tasks
from lomara.core.tasks import (
    archives,
    bundles,
    changes,
    early_stopping,
    forks,
    privacy,
    recovery,
    retention,
    usage,
)
from lomara.core.updates import commit as updates
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Extend, Release


def apply_command(context: Context, command: commands.Command) -> None:
    """Apply one command. A LomaraError means that it was refused and changed nothing."""
    state = context.state
    match command:
        case commands.GrantLease():
            if command.predecessor_id:
                queued.queue_lease(context, command)
            else:
                leases.grant_lease(context, command)
        case commands.ChangeSlices():
            slices.change_slices(context, command)
        case commands.ChangeWork():
            elastic.change_work(context, command)
        case commands.DelayRound():
            rounds.delay_round(context, command)
        case commands.CompleteRound(name):
            rounds.complete_round(context, state.jobs[name])
        case commands.CommitRound():
            direct.commit_round(context, command)
        case commands.PublishRound(result):
            publication.publish_round(context, result)
        case commands.ApplyReports():
            _apply_reports(context, command)
        case commands.AdvanceTime(time, max_blob_horizon):
            state.time = max(state.time, time)
            blobs.advance_horizon(state, max_blob_horizon)
            if state.site_moves:
                moves.export_drained_sites(context)
            due_jobs = []
            for job in state.list_active_jobs():
                rounds.advance_round(context, job)
                if job.queued_leases:
                    queued.revoke_unstartable_leases(context, job)
                review_time = job.evaluation_review_time
                if review_time is not None and review_time <= state.time:
                    if has_evaluation_record(state):
                        due_jobs.append(job)
                    else:
                        _review_job(context, job)
                if job.demand == "none" and is_dormant(state, job):
                    state.start_dormancy(job.name)
            for job in budget.iterate_due_jobs(state, due_jobs):
                _review_job(context, job)
        case commands.StartEpoch(epoch, leader):
            state.epoch, state.leader = epoch, leader
            membership.add_root_peer(state)
        case commands.RecordResignation():
            pass
        case commands.SetCopyCount(copy_count):
            state.copy_count = copy_count
        case commands.SetClusterVersion(version):
            raise_cluster_version(context, version)
            broadcast_setting(state, command)
        case commands.SetStorageQuota(tenant, storage_bytes):
            if storage_bytes is None:
                state.storage_quotas.pop(tenant, None)
            else:
                state.storage_quotas[tenant] = storage_bytes
        case commands.SetZones(zones):
            state.zones = zones
        case commands.StartSession(info, session):
            boxes.start_session(context, info, session)
        case commands.EndSession(worker):
            boxes.end_session(context, worker)
        case commands.MoveLease(lease_id, upload_worker):
            leases.move_lease(context, lease_id, upload_worker)
        case commands.PreemptLease(lease_id):
            leases.preempt_lease(context, lease_id)
        case commands.ExpireLeases(lease_ids):
            for lease_id in lease_ids:
                if lease := leases.find_lease(state, lease_id):
                    leases.expire_lease(context, lease)
        case commands.StopCancelledLeases(task):
            rounds.stop_cancelled_leases(context, state.jobs[state.tasks[task].job])
        case commands.RemoveBoxes(box_names):
            boxes.remove_boxes(context, box_names)
        case commands.ReconcileCopies(node, lost, found):
            blobs.reconcile_copies(state, node, lost, found)
        case commands.SetUnreadableBlobs():
            recovery.set_unreadable_blobs(context, command)
        case commands.ApplyMessages():
            inbox.apply_messages(context, command, apply_command)
        case commands.SetRemoteCounts():
            counts.set_remote_counts(context, command.counts)
        case commands.SetQuotas(quotas):
            counts.distribute_quotas(context, quotas)
        case commands.SetMedians(medians):
            counts.distribute_medians(context, medians)
        case commands.AddCell(cell):
            membership.add_cell(state, cell)
        case commands.AssignSite(site, cell):
            membership.assign_site(context, site, cell)
        case commands.SubmitTask():
            tasks.submit_task(context, command)
        case commands.ForkTask():
            forks.fork_task(context, command)
        case commands.ChangeTask():
            tasks.change_task(context, command)
            _review_queued_leases(context, command.task)
        case commands.UpdateTask(name, patch, from_version):
            changes.update_task(context, tasks.get_task(state, name), patch, from_version)
            _review_queued_leases(context, name)
        case commands.RecoverTask(name):
            recovery.recover_task(context, tasks.get_task(state, name))
        case commands.RevokeTraining():
            recovery.revoke_training(context, command)
        case commands.PinVersion(name, number, is_pinned):
            retention.pin_version(context, tasks.get_task(state, name), number, is_pinned)
        case commands.ArchiveVersions():
            archives.archive_versions(context, command)
        case commands.SetWeight():
            tasks.set_weight(context, command)
        case commands.SplitJob(groups, reason, is_final):
            tasks.request_split(context, groups, reason, is_final)
        case commands.SetDraining(node, draining):
            state.draining_nodes = _set_membership(state.draining_nodes, node, draining)
            broadcast_setting(state, command)
        case commands.SetRevoked(kind, name, revoked):
            state.revoked[kind] = _set_membership(state.revoked[kind], name, revoked)
            if revoked:
                boxes.reject_revoked_updates(context, kind, name)
            broadcast_setting(state, command)
        case commands.AddEnrolmentToken(token_digest, token, wall_time):
            state.enrolment_tokens = {
                digest: other
                for digest, other in state.enrolment_tokens.items()
                if other.expiry_wall_time > wall_time
            } | {token_digest: token}
        case commands.EnrolBox():
            boxes.enrol_box(state, command)
            broadcast_setting(state, command)
        case commands.SetWallTime(wall_time):
            usage.set_wall_time(state, wall_time)
        case commands.SetSiteRules(site, rules):
            sites.set_site_rules(context, site, rules)
        case commands.AddBundle():
            bundles.add_bundle(context, command)
        case commands.DeleteBundle():
            bundles.delete_bundle(context, command)
        case commands.RecordAudit(entry):
            requests.record_audit(state, entry)
        case commands.RecordRefusal(request_id, refusal):
            requests.record_refusal(state, request_id, refusal)
        case commands.RestoreBackup(history_id):
            history.start_history(context, history_id)
            if state.is_root:
                privacy.exhaust_budgets(context)
                membership.send_settings(state, state.peers)
        case _:
            assert_never(command)
    if state.peers:
        send_changes(context)


def _review_job(context: Context, job: Job) -> None:
    demand.refresh_evaluations(context, job, may_postpone=False)
    early_stopping.stop_if_not_improving(context, job)


def _review_queued_leases(context: Context, task_name: str) -> None:
    if task := context.state.tasks.get(task_name):
        queued.revoke_unstartable_leases(context, context.state.jobs[task.job])


def _set_membership(names: list[str], name: str, is_member: bool) -> list[str]:
    return [other for other in names if other != name] + ([name] if is_member else [])


def _apply_reports(context: Context, command: commands.ApplyReports) -> None:
    worker = context.state.workers.get(command.worker)
    if worker and worker.session == command.session and command.sequence > worker.last_sequence:
        worker.last_sequence = command.sequence
        for report in command.reports:
            apply_report(context, worker, report)


def apply_report(context: Context, worker: Worker, report: link.Report) -> None:
    state = context.state
    match report:
        case link.BoxSent():  # A positional pattern would triple the cost of this match.
            message = report.message
            if isinstance(message, Release):
                if lease := leases.find_lease(state, message.lease):
                    leases.release_lease(context, lease, message)
            elif isinstance(message, Evaluation):
                evaluations.commit_evaluation(context, message)
            elif isinstance(message, Extend):
                extend_lease(state, message)
            else:
                updates.resolve_update(context, worker.info.name, message.lease)
        case link.SumStored():
            verdict = updates.commit_sum(context, report)
            context.orders[worker.info.name].append(verdict)
        case link.ReserveMembers():
            reply = reserve_members(context, worker.info.name, report)
            context.orders[worker.info.name].append(reply)
        case link.SumIncomplete():
            record_incomplete_sum(state, report)
        case link.EvaluationsPooled():
            evaluations.commit_mean(context, report)
        case link.EvaluationHeld(lease_id):
            evaluations.hold_evaluation(context, worker, lease_id)
        case link.BoxJoined():
            boxes.join_box(context, worker, report)
        case link.BoxLeft():
            boxes.leave_box(context, worker, report)
        case link.UpdateRejected():
            updates.reject_update(context, report)
        case link.SumsCompacted():
            rounds.compact_sums(context, report)
        case link.RoundAggregated():
            publication.publish_round(context, report)
        case link.JobComposed():
            jobs.set_composed_model(context, report)
        case link.CopyStored(blob_id):
            blobs.reconcile_copies(state, worker.info.node, lost=[], found=[blob_id])
        case link.CopyLost(blob_id):
            blobs.reconcile_copies(state, worker.info.node, lost=[blob_id], found=[])
        case link.SpoolChanged(spool_bytes):
            worker.info = replace(worker.info, spool_bytes=spool_bytes)
        case (
            link.Inventory()
            | link.CopyProgress()
            | link.OrderFailed()
            | link.SumHeld()
            | link.RoundPrepared()
        ):
            pass  # These concern only the leader's soft state.
        case _:
            assert_never(report)
