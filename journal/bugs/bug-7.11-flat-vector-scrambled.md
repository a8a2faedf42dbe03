# 7.11 A Flower app's first update was trained on scrambled weights

Fixed. Found by the tester of clients and connectors, a model.

**How it showed.** The model was a file without an order, and the app read its arrays as one flat vector. Version 1 had
the biases inside the weight matrix.

**Cause.** On learning another order from the reply, the agent trained again only if all permuted shapes were equal. It assumed
that an app which reads by position fails on a wrong shape.

**Fix.** It trains again whenever the order differs.

**Test.** `tests/agent/test_model_naming.py::test_app_that_reads_one_flat_vector_gets_its_own_order`, which fails without the fix.

**Cost.** With such a model, each box's first lease trains twice, also for an app that reads by key. The order is saved
before the second pass, so a lease that expires in it costs only that lease.
