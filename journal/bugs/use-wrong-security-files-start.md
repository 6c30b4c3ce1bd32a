# A node started with a key that was not its certificate's, or with a byte order mark in a token

Status: fixed. Found by a tester (a model) while trying files as they are saved.

**How it showed.** With an RSA certificate and an EC key, a node started, and every handshake failed. A token file with a byte order mark
refused callers who sent the visible text.

**Cause.** OpenSSL compares a key only with a certificate of its own kind. The mark was read as part of the token.

**Fix.** The pair is checked at the start, and the mark is skipped.

**Tests.** `TlsTest.RefusesAKeyOfAnotherKindThanTheCertificates` and `Security.AByteOrderMarkIsNoPartOfAToken`. Both failed without the fix.

**Cost.** Old and new nodes read a secret file with such a mark differently, so remove the mark from it, with the cluster stopped, before
a rolling upgrade.
