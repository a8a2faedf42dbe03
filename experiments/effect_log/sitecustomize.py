"""Charges the leader a lower bound of the cost of logging effects. See journal/effect-log.md.

    LOMARA_EFFECTS=fields PYTHONPATH=experiments/effect_log:tests python benchmarks/leader_cost.py

The coordinators still replay commands. A batch is padded to the size of its effects, so that the
leader pays for their bytes. Neither mode tracks changes of dictionaries, lists and sets.

- `fields` records each assignment to a record of the state, and each observer notification.
- `records` encodes each box that a notification names, once in a batch. It tracks nothing else.
"""

import os
import sys


def install_tracking(mode):
    import msgspec
    from msgspec.structs import force_setattr

    from lomara.core import observer, state
    from lomara.core.commands import ExpireLeases
    from lomara.leadership import controller

    encode = msgspec.msgpack.Encoder(order=None).encode
    effects, changed_boxes = [], {}
    append_effect = effects.append

    def record_assignment(record, name, value):
        force_setattr(record, name, value)
        append_effect((id(record), name, value))

    def wrap_notification(index, callback, cluster_state):
        def record_notification(*arguments):
            subject = arguments[0] if arguments else None
            if type(subject) is state.Lease:
                box = cluster_state.boxes[subject.box]
                changed_boxes[box.name] = box
            elif type(subject) is state.Box:
                changed_boxes[subject.name] = subject
            append_effect((index, id(subject)))
            callback(*arguments)

        return record_notification

    if mode == "fields":
        for name in ("Lease", "Box", "Job", "Task", "Round", "Worker", "Mean", "StoredBlob"):
            getattr(state, name).__setattr__ = record_assignment

    initialize, take_output = controller.Controller.__init__, controller.Controller.take_output
    replay = controller.Controller.replay

    def initialize_with_tracking(self, *arguments):
        initialize(self, *arguments)
        pair = self._context.observer
        names = [name for name in vars(observer.StateObserver) if name.startswith("on_")]
        for index, name in enumerate(names):
            setattr(pair, name, wrap_notification(index, getattr(pair, name), self.state))

    def take_output_with_effects(self):
        new_records = list(self._granted)
        commands, orders = take_output(self)
        if mode == "records":
            new_records = list(changed_boxes.values())
        size = len(encode((effects, new_records)))
        effects.clear()
        changed_boxes.clear()
        # The commands stand in for the manifest entries, sums and usage, which are not tracked.
        return [*commands, ExpireLeases(["x" * size])], orders

    def replay_without_effects(self, commands):
        replay(self, commands)
        effects.clear()
        changed_boxes.clear()

    controller.Controller.__init__ = initialize_with_tracking
    controller.Controller.take_output = take_output_with_effects
    controller.Controller.replay = replay_without_effects


if "lomara.coordinator.server" in sys.orig_argv and os.environ.get("LOMARA_EFFECTS"):
    install_tracking(os.environ["LOMARA_EFFECTS"])
