# An archive's `.grounds` files had no checksum

Status: fixed. Found by a tester, a model. With one bit changed, `speeds export --archive` wrote wrong `samples` or `source`, and exited with 0.

- **Cause:** They are no protobuf messages, so [the other files' checksum](guard-damaged-archive-explains-wrongly.md) left them out. An empty one passed for none.
- **Fix:** Their zstd frame has zstd's own checksum, so the format stays the same. The export names a file that is damaged or empty.
- **Test:** `test_damaged_grounds_in_an_archive_give_no_other_rows` in `speeds_export_test.py`.
- **Cost:** Four bytes a file. Files of older releases stay unchecked.
