# `probes push` took values for headers, comments and rows

Status: fixed.

Found by a tester (a model) while trying to break the fix of [`use-push-misreads-rows`](use-push-misreads-rows.md).

| Seen | Cause | Fix |
|---|---|---|
| A row with `driver` and `device` in two ignored columns ended the push. 0.5.0 read it | Any two names in a row counted as a header that was joined to it | They must name two columns, and stand outside the ignored ones |
| With no header, leading rows of drivers such as `#17` were dropped, with exit code 0 | They were taken for comments | A line that could be a row is no comment |
| A quoted note with the second line `Block C, 12, 3, left` made its row bad. 0.5.0 read it | Any line with two numbers could be a row | The numbers must stand where the table needs them |

**Test.** `ProbeReader.TakesNoValueForAHeaderACommentOrARow`.

**Cost.** A first row that was put out of use with a `#` is now sent, as later ones always were.
