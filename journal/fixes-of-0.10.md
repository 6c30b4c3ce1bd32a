# The fixes of 0.10.0

0.9.0 passed all of its 2,700 tests, yet testers (models) found 156 failing cases in an hour. Each has a file in [bugs](bugs), and the
[README](../README.md#known-issues) lists those that are open.
