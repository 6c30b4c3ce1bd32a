# Under the systemd unit, a query node never read evicted pages back

Status: fixed. Found by a tester (a model).

**Seen.** After the kernel had dropped a node's map, 300 routes took about 2,700 major page faults under the unit's `SystemCallFilter`, and about 140 with no filter. Nothing was logged.

**Cause.** `PagedFile::read_back` skips every run for which `mincore` fails, and `@system-service` does not have that call. No test ran a node under the filter.

**Fix.** The unit allows `mincore`. The case then counted 80 faults under the filter, and 150 without. It costs nothing, but an installed unit must be replaced.

**Test.** `Units.test_the_filter_allows_what_a_node_calls` in `config_test.py` holds the program's imported functions, and the calls that it makes by number, against the filter. It found no other. It does not see what shared libraries call.
