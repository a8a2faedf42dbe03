"""Keeps a Flower app's mods from clipping or noising the tensors that no update has."""

import copy
import inspect
from collections.abc import Callable
from functools import reduce

from flwr.app import Context, Message
from flwr.clientapp import ClientApp
from flwr.clientapp.typing import ClientAppCallable, Mod

_MOD_WRAPPER_NAME = "make_ffn.<locals>.wrap_ffn.<locals>.new_ffn"


def intercept_replies(app: ClientApp, edit_reply: Callable[[Message], None]) -> ClientApp:
    """Return a copy of `app` in which each function's reply is edited before its mods get it."""

    def call_function(message: Message, context: Context, call_next: ClientAppCallable) -> Message:
        if not (reply := call_next(message, context)).has_error():
            edit_reply(reply)
        return reply

    app = copy.copy(app)
    app._call = app._call and _append_mod(app._call, call_function)
    functions = app._registered_funcs.items()
    app._registered_funcs = {name: _append_mod(x, call_function) for name, x in functions}
    return app


def _append_mod(function: ClientAppCallable, last_mod: Mod) -> ClientAppCallable:
    """Leave a function without mods as it is. Flower keeps a function's mods only in closures."""
    mods = []
    while getattr(function, "__qualname__", None) == _MOD_WRAPPER_NAME:
        variables = inspect.getclosurevars(function).nonlocals
        mods.append(variables["_mod"])
        function = variables["_ffn"]
    return reduce(_apply_mod, [last_mod, *reversed(mods)], function) if mods else function


def _apply_mod(function: ClientAppCallable, mod: Mod) -> ClientAppCallable:
    """Flower's own make_ffn is in different modules in the supported releases."""
    return lambda message, context: mod(message, context, function)
