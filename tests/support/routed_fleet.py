"""A fleet whose leases are routed to several workers."""

from types import SimpleNamespace

from lomara.core.state import ClusterState, Worker
from lomara.leadership.credits import CreditLedger
from lomara.leadership.routing import UploadRouter
from lomara.protocol.link import WorkerInfo


def create_state(worker_count: int, spool_bytes: int = 10**15) -> ClusterState:
    state = ClusterState(copy_count=2)
    for index in range(worker_count):
        info = WorkerInfo(f"node{index}/0", f"node{index}", "", "", "", spool_bytes)
        state.workers[info.name] = Worker(info, "session")
    return state


class Fleet:
    """Routes the leases of jobs that never train, and keeps them open."""

    def __init__(self, worker_count: int, spool_bytes: int = 10**15) -> None:
        self.state = create_state(worker_count, spool_bytes)
        self.names = list(self.state.workers)
        self.router = UploadRouter(self.state, CreditLedger(self.state).has_credit)

    def add_job(self, name: str, upload_bytes: int, last_update_count: int = 0) -> None:
        self.state.jobs[name] = SimpleNamespace(
            name=name,
            tasks=(name,),
            spec=SimpleNamespace(train_seconds=0.0),
            upload_bytes=upload_bytes,
            demand="train",
            leases={},
        )
        version = SimpleNamespace(update_count=last_update_count)
        self.state.tasks[name] = SimpleNamespace(versions=[version])

    def route_leases(self, job_name: str, homes: list[str | None], mbps: float) -> list[str | None]:
        job, chosen = self.state.jobs[job_name], []
        for home in homes:
            self.router.plan(self.state.workers)
            chosen.append(name := self.router.choose_worker(job, mbps, home))
            if name is not None:
                job.leases[len(job.leases)] = name
                self.state.workers[name].reserved_bytes += job.upload_bytes
        return chosen
