# An override's note could command the terminal

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** `override list` printed a note's escape codes and line breaks as they were.

**Cause.** Names and notes were printed raw.

**Fix.** The `override` commands spell control characters out, as in `\x1b`. What is stored, and `--json`, keep the text.

**Test.** `test_names_and_notes_cannot_command_the_terminal` in `late_changes_test.py`.
