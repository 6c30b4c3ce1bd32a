# A node started with a key that was not its certificate's, or with a byte order mark in a token

Status: fixed. Found by a tester (a model) while trying files as they are saved.

**How it showed.** With an RSA certificate and an EC key, a node started, and every handshake failed. A token file with a byte order mark
refused callers who sent the visible text.

**Cause.** OpenSSL compares a key only with a certificate of its own kind. The mark was read as part of the token.

**Fix.** The pair is checked at the start, and the query, ingest and admin tokens are compared without the mark. The secret is a key,
and counts byte for byte as before. So the Python client sends the mark too: a tester (a model) found that dropping it locked that client out
(`test_a_token_may_end_its_line_and_no_error_shows_one`).

**Failed attempts.** Dropping the mark as the file is read locked out callers who send the whole file, as the manual's `$(cat FILE)` does.
Comparing the secret without it let a node join that hashed drivers with another key, so that one car counted as two and made a jam.
Other testers (models) found both.

**Tests.** `TlsTest.RefusesAKeyOfAnotherKindThanTheCertificates` and `Security.AByteOrderMarkIsNoPartOfAToken`. Both failed without the fix.

**Cost.** None.
