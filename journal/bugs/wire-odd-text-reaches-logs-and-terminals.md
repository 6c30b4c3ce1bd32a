# Odd text reached logs and terminals

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Invalid UTF-8 in a protobuf body made protobuf write its own line to stderr, among the JSON lines, once for each request. Its
messages now go through the log at the debug level. The caller still gets `invalid_argument`.

A node's name or machine could hold escape codes, which `status` printed. A node now refuses to start with control characters
or invalid UTF-8 in either. Only holders of the secret can report a name.

A tester (a model) then found by reading that `explain` still printed the names of overrides and roads raw, `status` any
problem or older node's name, and error messages the cells of a file. All now spell control characters out. The tests are
`StatusText.NamesCannotCommandTheTerminal`, `Explain.NamesCannotCommandTheTerminal` and
`test_a_bad_row_cannot_command_the_terminal` in `push_test.py`.

The other tests are in `callers_test.py`: `test_a_body_that_is_not_utf8_leaves_the_log_json` and
`test_a_name_may_be_any_text_but_no_escape_code`.
