# A comment in a speed file swallowed rows

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Two stray quotes made the rows between them one cell, and a closure was lost with exit code 0. Semicolons in
the first comment were taken for the separator, and one stray quote failed the file.

**Cause.** `TextTable` let a quoted cell run over any lines, and chose the separator by counting over the whole first
line.

**Fix.** A quoted cell never spans text that could be a row, in any table. A column may be free text, where a stray
quote is only text. The separator is the one that parts the first cells into numbers or names.

**Tests.** `TextTable.ACommentCostsNoRow`, `TextTable.TwoStrayQuotesSwallowNoRow`.

**Cost.** A quoted cell with a line break is refused with its line if one of its lines looks like a row.
