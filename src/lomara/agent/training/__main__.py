"""A trainer process: `python -m lomara.agent.training ENTRY DESCRIPTOR`.

It loads the trainer once, then serves one lease at a time over the socket DESCRIPTOR. Its output,
which may quote patient data, goes to a local log file. Without arguments, it is a replica.
"""

import json
import os
import queue
import signal
import socket
import sys
import threading
import traceback

import msgspec

from lomara.agent.training.execution import Execution, get_error_type
from lomara.agent.training.leftovers import list_worker_ids, read_file_signatures
from lomara.agent.training.loading import Trainer, is_forked_child, load_trainer
from lomara.agent.training.messages import WorkReply, WorkRequest
from lomara.agent.training.replicas import ReplicaSource, run_replica
from lomara.agent.training.sources import ImportRecorder
from lomara.runtime.process_trees import ProcessTree


def _read_requests(channel: socket.socket, requests: queue.SimpleQueue[bytes]) -> None:
    """Queue each line. Once the agent is gone, end the tree, whose subreaper may be gone too."""
    try:
        for line in channel.makefile("rb"):
            requests.put(line)
    finally:
        ProcessTree(os.getpid()).kill_descendants()
        os.killpg(0, signal.SIGKILL)


def _report_error(error: BaseException) -> WorkReply:
    """Log the traceback locally, and return only the exception's class name."""
    traceback.print_exception(error)
    return WorkReply(get_error_type(error))


def _send_reply(channel: socket.socket, reply: WorkReply, imports: ImportRecorder) -> None:
    reply.sources = imports.take_new_sources()
    channel.sendall(msgspec.json.encode(reply) + b"\n")


def _serve_request(trainer: Trainer, request: WorkRequest) -> WorkReply:
    directory = request.watched_directory
    signatures = directory and read_file_signatures(directory)
    try:
        reply = Execution(trainer, request).run()
    except BaseException as error:
        if is_forked_child():
            raise
        reply = _report_error(error)
    reply.worker_ids = list_worker_ids()
    reply.has_changed_files = signatures != (directory and read_file_signatures(directory))
    return reply


def main() -> None:
    sys.path.insert(0, os.getcwd())
    # Cached bytecode would hide a replacement that keeps a file's size and modification second.
    sys.dont_write_bytecode = True
    if len(sys.argv) != 3:
        run_replica()
    _, entry, descriptor = sys.argv
    del sys.argv[1:]  # A trainer's module may parse the command line when it is imported.
    channel = socket.socket(fileno=int(descriptor))
    channel.set_inheritable(False)
    requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()
    threading.Thread(target=_read_requests, args=(channel, requests), daemon=True).start()
    imports, replicas = ImportRecorder(), ReplicaSource(entry)
    try:
        trainer = load_trainer(entry)
    except BaseException as error:  # Includes the SystemExit of a trainer that calls sys.exit.
        if is_forked_child():
            raise
        _send_reply(channel, _report_error(error), imports)
        return
    if any(not entry.is_zombie for entry in ProcessTree(os.getpid()).list_descendants()):
        # A process that the import has started outlives leases, with the modules that it loads.
        imports.record_importable_modules()
    _send_reply(channel, WorkReply(), imports)
    while True:
        replicas.offer_request(line := requests.get())
        reply = _serve_request(trainer, msgspec.convert(json.loads(line), WorkRequest))
        reply.has_replicas = replicas.has_replica_started()
        _send_reply(channel, reply, imports)


if __name__ == "__main__":
    main()
