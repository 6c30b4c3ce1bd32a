# The Python client called a van at its stop off the route

Status: fixed. Found by a tester (a model).

**Seen.** A tour turned round at a stop. The van stood there, facing the way that it had come, and the stop was dropped. Python's `navigate` gave `off_route`, where plain HTTP kept the route.

**Cause.** The client left out the leg to the dropped stop, so the node saw only the way back, which the heading opposed.

**Fix.** That of [the cancelled stop](desk-python-cancelled-stop-moves-driver.md).

**Test.** The same test in `clients_test.py`, which shows that the leg is sent.

**Cost.** None beyond that.
