# An import returned before answers used it

Status: fixed. Found by a tester (a model).

**Seen.** With the only query node cut off, the import exited with 0, and a departure then got 118 s in place of 648 s.

**Cause.** `WeekImporter::await_service` gave up after 10 s, as if it had succeeded.

**Fix.** It waits until `--timeout`, and then fails, saying that the week is stored but may not be in use.

**Test.** `test_an_import_fails_until_answers_use_it` in `profile_departures_test.py`.

**Cost.** An import fails while no query node answers.
