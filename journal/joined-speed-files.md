# Speed files that cannot be told apart

A reader has only the bytes and the map. Each text below has two origins that call for different results, so any reader fails one of them. Roads join nodes 65 and 66, and 66 and 68. `+` marks a joint with no line end.

| The sound file | The damaged one, with the same bytes | Taken for |
|---|---|---|
| `65,66,3` | `65,66,30`, cut | Sound |
| `65,66,30.066,68,0`: a rate of 68, and the comment 0 | `65,66,30.0` + `66,68,0` | Sound |
| `65,66,30,66,68,0` under a header of six columns | `65,66,30,` + `66,68,0` under that header | Sound |
| `65,66,30,66;68;0` under `from,to,kmh,comment` | `65,66,30,` + `66;68;0` | Sound |
| `65,66,30,8,as 66,68,20` | `65,66,30,8,as ` + `66,68,20` | Joined |

One rule would lose no row at a joint: refuse every line that can be split into two rows of the map. It refuses the sound files above, which follow the manual of 0.9.0,
and files whose further columns name the next road. A form of it was built, and [was a bug](bugs/week-sound-speed-file-refused.md). Likewise, only refusing every file with no last line end would catch a cut.

What can be told is the usual case: files with the same columns and separator, whole rows, and node ids over 1,000. A joint adds at least two cells, so under a header the line is too wide.
With no header, the map shows the second row. `SpeedFile.NoRowIsLostAfterOneThatHasAllItsFilesColumns` tries 208 such joints. It passed with no change to the reader.
