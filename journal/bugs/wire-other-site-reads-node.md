# Other sites' pages could read a node

Status: fixed. Found by a tester (a model) while testing 0.5.0.

`Host` was checked only on loopback, so on a trusted network with no query token a site could point its own name at a node
and read the live map. `--allow-origin` also opened `/metrics` and the status.

`Host` is now checked beyond loopback too, and `--allow-host` adds a balancer's name. So that few programs notice, the check
leaves out what no other site can use: TLS, a POST with no `Origin`, and names that cannot be registered. `--allow-origin`
opens queries alone.

Cost: a GET with no token, by a public name that is not the node's own, needs `--allow-host`.

Tests: `Security.AnotherWebSiteCannotPointItsNameAtANodeOnATrustedNetwork` and `Security.AnAllowedSiteMayNotReadTheStatus`.
They send a browser's headers, and no browser was run.
