# A command sent its token to any `http` URL

Status: fixed. A model noted it in [the review of defaults](../defaults.md).

**Seen.** `kestrel status --url http://10.1.0.1:PORT --token-file FILE` sent the token in the clear, though the address is beyond loopback and nobody had called the network trusted. A node refuses such a URL without `--trusted-network`.

**Cause.** Commands did not make the check that nodes make.

**Fix.** A command gets its token only by naming the URLs that it is for, and stops at once if one would carry it in clear. URLs that it learns from a node meet the check in the pool of connections that nodes already had.
The C++ library has a new option, `needs_tls`, for that. It is off for other programs, which so go on as before. Commands take the nodes' `--trusted-network` and `KESTREL_TRUSTED_NETWORK`.

**Test.** `token_in_clear_test.py`. It runs on a network of its own, against a server that only notes the headers.

**Cost.** Scripts that give a token and an `http` URL beyond loopback need the flag or the variable. Asking the node whether it trusts its network would have spared them that, but whoever can tap the network could answer too.
