# Nodes of a TLS cluster sent the secret in clear

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Only `--listen` and `--ingest` were checked. A URL with no scheme from `--advertise` or `members set` was called in plain HTTP,
with the secret.

The rule now sits where every call passes: without `--trusted-network`, a node's connection pool refuses a plain URL beyond
loopback. So that the mistake is seen early, a node also refuses to start with such an `--advertise`, and `init` and
`members set` are refused. Those two commands send no token in clear to a URL that stands among `https` ones.

Cost: while TLS is being turned on, the nodes that have it need `trusted-network` until the last host is done.

Tests: `Security.ATokenThatNeedsTlsGoesInClearOnlyToLoopback`, `MemberGuard.APlainUrlBeyondLoopbackIsRefused`, and in
`callers_test.py` `test_a_node_will_not_have_others_call_it_in_clear` and `test_init_calls_no_plain_url_among_https_ones`.
