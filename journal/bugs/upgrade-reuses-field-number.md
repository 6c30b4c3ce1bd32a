# `RouteResponse` gave a released field's number to another

Status: fixed. Found by a tester (a model), before 0.10.0 was released.

**Seen.** Field 17 was `metrics` in 0.9.0, and had become `tolls_unknown`. Field 18 had gone.

**Cause.** 0.9.0 never filled those two, so they were taken for unreleased.

**Fix.** Both are back, and stay empty. `tolls_unknown` is 19.

**Tests.** `released_fields_test.py`, for the API and for every stored or internal message.

**Cost.** None.
