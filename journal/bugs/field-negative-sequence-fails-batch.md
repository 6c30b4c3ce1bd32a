# One negative sequence fails a Python push

Status: fixed. Found by a tester (a model).

**Seen.** With a `sequence` of -1 in one probe of 100, none was stored.

**Cause.** The client passed any integer to an unsigned field.

**Fix.** A sequence that does not fit counts as unknown, as it does in `probes push`.

**Test.** `test_a_sequence_that_does_not_fit_counts_as_unknown`.

**Cost and wrong turns.** Nothing. A JSON call with a negative sequence still gets 400, which names the probe, as it does for any value that is not of its field's type.
