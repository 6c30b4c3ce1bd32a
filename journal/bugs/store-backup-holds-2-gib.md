# A backup holds only 2 GiB

Status: open. Found by a developer (a model) in the code.

**Seen.** Encoding 2 GiB of blobs fails with "the overrides and the history are too large for a backup, which holds 2 GiB". `kestrel backup` encodes
before it replaces the last backup, so that one stays whole.

**Cause.** The file `state` is one protobuf message.

**Fix.** Not tried. The same bytes could be written and read a blob at a time. But a restore also has each node hold the whole file, and decode it
within one call of 10 s. Lifting only the first limit could give backups that succeed and cannot be restored.

**Test.** `Backup.OfOver2GiBIsWholeOrSaysWhyNot` checks the error, and is the expected failure.
