"""Flower clients in each of their forms. They know nothing of Lomara."""

from flwr.app import ArrayRecord, ConfigRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp


class PositionalClient(NumPyClient):
    def fit(self, parameters, config):
        trained = [array + index for index, array in enumerate(parameters)]
        return trained, 5, {"loss": config["server-round"], "note": "free text"}


record_app = ClientApp()


@record_app.train()
def train(message: Message, context: Context) -> Message:
    counter = context.state.setdefault("counter", ConfigRecord({"call_count": 0}))
    counter["call_count"] += 1
    parameters = message.content["arrays"].to_numpy_ndarrays()
    arrays = ArrayRecord([array + index for index, array in enumerate(parameters)])
    metrics = MetricRecord({"num-examples": 5, "loss": counter["call_count"]})
    return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)
