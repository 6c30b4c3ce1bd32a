# A vendor's speeds were exported as overrides

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Their `source` was `override`.

**Cause.** Vendors' blobs are among a seal's overrides, and all of those were taken for set speeds.

**Fix.** The override's action gives the source.

**Tests.** `speeds_export_test`: `test_a_vendor_is_named_as_the_source_of_its_speeds`.

**Cost.** None was seen.
