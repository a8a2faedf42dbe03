"""Charges the leader the cost of logging effects. See journal/effect-log.md.

    LOMARA_EFFECTS=all PYTHONPATH=experiments/effect_log python benchmarks/leader_cost.py

The coordinators still replay commands. A batch is padded, so that the leader pays for the bytes of
its effects. Every mode records the observer notifications, which a follower's scheduler needs.

- `records` encodes each box that a notification names, once in a batch, and nothing else.
- `fields` records each assignment to the most used types of record.
- `all` records those to every type, and the changes of their dictionaries, lists and sets. Only
  this mode has all that a follower needs, so only it does not pay for the commands' bytes too.
"""

import os
import sys

MOST_USED_TYPES = ("Lease", "Box", "Job", "Task", "Round", "Worker", "Mean", "StoredBlob")
MUTATORS = {
    dict: ("__setitem__", "__delitem__", "pop", "update"),
    list: ("__setitem__", "__delitem__", "append", "extend", "pop"),
    set: ("add", "discard", "update"),
}

effects = []


def create_tracked_type(base):
    def wrap_method(index, method):
        def record_call(self, *arguments):
            effects.append((id(self), index, arguments))
            return method(self, *arguments)

        return record_call

    methods = {x: wrap_method(i, getattr(base, x)) for i, x in enumerate(MUTATORS[base])}
    if base is dict:
        methods["setdefault"] = set_tracked_default
    return type(f"Tracked{base.__name__}", (base,), methods | {"__slots__": ()})


def set_tracked_default(self, key, default):
    if key not in self:
        self[key] = TRACKED_TYPES.get(type(default), lambda value: value)(default)
    return self[key]


TRACKED_TYPES = {base: create_tracked_type(base) for base in MUTATORS}


def install_tracking(mode):
    import msgspec
    from msgspec.structs import force_setattr

    from lomara.core import observer, site_state, state
    from lomara.core.commands import ExpireLeases
    from lomara.core.updates import norm_sample
    from lomara.leadership.controller import Controller

    encode = msgspec.msgpack.Encoder(
        enc_hook=lambda value: list(value) if hasattr(value, "__iter__") else 0
    ).encode
    changed_boxes, append_effect = {}, effects.append

    def record_assignment(record, name, value):
        force_setattr(record, name, value)
        append_effect((id(record), name, value))

    def track_containers(record):
        for name in record.__struct_fields__:
            if tracked_type := TRACKED_TYPES.get(type(value := getattr(record, name))):
                force_setattr(record, name, tracked_type(value))

    def wrap_notification(index, callback, cluster_state):
        def record_notification(*arguments):
            subject = arguments[0] if arguments else None
            if mode == "records" and type(subject) in (state.Lease, state.Box):
                name = subject.box if type(subject) is state.Lease else subject.name
                changed_boxes[name] = cluster_state.boxes[name]
            elif mode == "all" and type(subject) is state.Job:
                tasks = [cluster_state.tasks[x] for x in subject.tasks if x in cluster_state.tasks]
                for record in (cluster_state, subject, subject.open_round, subject.norms, *tasks):
                    track_containers(record)
            elif mode == "all" and type(subject) is state.Box and type(subject.leases) is dict:
                track_containers(subject)
            append_effect((index, id(subject)))
            callback(*arguments)

        return record_notification

    for module in (state, site_state, norm_sample):
        for name, value in vars(module).items():
            is_record = (
                isinstance(value, msgspec.StructMeta) and value.__module__ == module.__name__
            )
            is_tracked = mode == "all" or (mode == "fields" and name in MOST_USED_TYPES)
            if is_record and is_tracked:
                value.__setattr__ = record_assignment

    initialize, take_output, replay = Controller.__init__, Controller.take_output, Controller.replay

    def initialize_with_tracking(self, *arguments):
        initialize(self, *arguments)
        pair = self._context.observer
        names = [name for name in vars(observer.StateObserver) if name.startswith("on_")]
        for index, name in enumerate(names):
            setattr(pair, name, wrap_notification(index, getattr(pair, name), self.state))

    def take_output_with_effects(self):
        records = {"records": list(changed_boxes.values()), "fields": list(self._granted)}
        commands, orders = take_output(self)
        size = len(encode((effects, records.get(mode))))
        if mode == "all":
            size -= len(encode(commands))
        effects.clear()
        changed_boxes.clear()
        return [*commands, ExpireLeases(["x" * size])], orders

    def replay_without_effects(self, commands):
        replay(self, commands)
        effects.clear()
        changed_boxes.clear()

    Controller.__init__ = initialize_with_tracking
    Controller.take_output = take_output_with_effects
    Controller.replay = replay_without_effects


if "lomara.coordinator.server" in sys.orig_argv and os.environ.get("LOMARA_EFFECTS"):
    install_tracking(os.environ["LOMARA_EFFECTS"])
