# The admin token could obtain the secret

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Ingest nodes called each URL that `members set` named with the secret, before anything showed that it was a node. `init` did
the same on a blank node, and a node sent the secret to the demo's simulator too.

Each new URL must now first sign a challenge with the secret (`node/member_guard.cc`). The signature covers the URL, so a
stranger cannot pass the challenge on to a real node. Demanding the secret for `members set` would have been less code, but
it would break operators' scripts, and a mistyped URL would still get the secret. The command no longer greets the new URLs
with its own token while a named node can act. The simulator is called with no token.

Cost: one more round trip for each new node. Whoever is named sees one HMAC. In 0.10.0 its key was the secret itself, so guesses were cheap to test.
The key is now stretched with Argon2id, as that of hints is, which costs an ingest node 0.1 s at its start. A node still answers a challenge that is signed the old way,
so that a member of 0.10.0 can add it. It never asks that way, so a node of 0.10.0 cannot be added through an upgraded one.

Tests: `MemberGuard.*`, and in `callers_test.py` `test_a_wrong_url_in_members_set_is_sent_no_secret` and
`test_the_simulator_is_sent_no_secret`.
