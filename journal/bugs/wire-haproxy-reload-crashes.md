# `haproxy -sf` crashes the old HAProxy, and drops its calls

Status: open. Found by a tester (a model) while reloading HAProxy 2.6.12 under load.

**Seen.** The old process crashed in 25 of 25 reloads, and 28 of 25,516 calls were reset. With `-W` and `SIGUSR2`, as under systemd, no call failed.

**Cause.** The two `abns@` listeners cannot be shared, so the new process has the old one pause them, and that crashes it.

**Tried.** Loopback ports ended the crash, but 14 of 25 old processes lingered, and 2 calls were reset.

Sockets in the file system (`unix@`) made the test's one call pass. They are not shipped, as no path suits everyone. Under a fixed path, a second HAProxy on the host would silently take over the first one's sockets,
and so send its calls to another cluster, where `abns@` stops it from starting. Beside the settings' file, the folder is often read-only, as in the package and the chart.

**Way around.** The manual named no way to reload, and started HAProxy without `-W`, which left only `-sf`. It now gives `-W` and `SIGUSR2`.

**Test.** `test_a_reload_of_haproxy_fails_no_call` in `tests/end_to_end/balancer_refusals_test.py`. Its part for `-sf` is expected to fail.
