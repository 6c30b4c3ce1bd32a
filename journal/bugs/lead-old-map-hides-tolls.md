# On a map of 0.8.0 a toll road looked free

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** `Route` and `Match` over a toll road had just the fields of a free road's.

**Cause.** Such a map knows no tolls, and only `avoid` checked for that.

**Fix.** The reply says that tolls are unknown.

**Test.** `test_tolls_are_unknown_until_the_map_is_built_again` in `upgrade_test.py`.
