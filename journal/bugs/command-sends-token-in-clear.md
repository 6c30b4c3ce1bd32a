# A command sends its token to any `http` URL

Status: open. A model noted it in [the review of defaults](../defaults.md).

**Seen.** `kestrel status --url http://10.1.0.1:PORT --token-file FILE` sends the token in the clear, though the address is beyond loopback and nobody has called the network trusted. A node refuses such a URL without `--trusted-network`.

**Cause.** Commands do not make the check that nodes make.

**Why it stays.** No fix was tried. Commands could ask for `--trusted-network` too, which scripts that use plain HTTP would then have to give.

**Test.** `token_in_clear_test.py` is expected to fail. It runs on a network of its own, against a server that only notes the headers.
