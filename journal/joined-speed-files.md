# Speed files that cannot be told apart

## The problem

A reader has only the bytes and the map. Each text below has two origins that call for different results, so any reader fails one of them. Roads join nodes 65 and 66, and 66 and 68. `+` marks a joint with no line end.

| The sound file | The damaged one, with the same bytes | 0.11.0 took it for | Now |
|---|---|---|---|
| `65,66,3` | `65,66,30`, cut | Sound | Refused |
| `65,66,30.066,68,0`: a rate of 68, and the comment 0 | `65,66,30.0` + `66,68,0` | Sound | Refused |
| `65,66,30,66,68,0` under a header of six columns | `65,66,30,` + `66,68,0` under that header | Sound | Refused |
| `65,66,30,66;68;0` under `from,to,kmh,comment` | `65,66,30,` + `66;68;0` | Sound | Refused |
| `65,66,30,8,as 66,68,20` | `65,66,30,8,as ` + `66,68,20` | Joined | Refused |

A refusal says what to do and loses nothing, while a wrong speed or a lost closure is confirmed in silence. That was the known fault K4. The command even hid the cut, as it added a line end before it sent the file.

## Options

| Option | Outcome |
|---|---|
| Refuse every file with no last line end | It catches every cut within a line, and refuses all that editors and `"\n".join()` save |
| Skip a doubtful last row, and count it | A sound file then loses a row, and a cut one is still confirmed |
| Refuse every line that can be split into two rows of the map | It refuses files whose further columns name the next road. A form of it [was a bug](bugs/week-sound-speed-file-refused.md) |
| Refuse only what may be damaged, unless the rest of the file shows that it is not | Chosen |

**A cut.** With no last line end, a file is refused if more bytes could have given its last row another meaning. One more digit takes a speed of 20 or more past the highest that a road can have. Decimals and exponents are suspected only in a file that has some.
A last row that is narrower than all others, or ends in a node that no road leads to, is refused too.

**A joint.** A line that holds a second row of the map is refused. A joint happens to one line, while a column runs through the table. So the cells pass for columns only if all rows are equally wide, and another has numbers of the same size in the same place.

## What stays

- A file that is cut at a line end is a sound file with fewer rows, so no reader can refuse it. Nor is one refused that is cut behind a row's whole speed, as its rows are all right.
- A first decimal of the file that is cut off costs that row under 1 km/h, or closes a road that was slower than that. A speed of 200 or more can lose its last digit. Refusing those would refuse every file with no last line end.
- A joint passes if both rows are so much shorter than their table's that the line is as wide as all others, and other rows have two such numbers there.

## Cost

A sound file with no last line end is refused if it ends in a whole speed from 1 to 19. A program that joins its rows with line ends must add one more. Five existing tests had such a text, and were changed.
A table with a single row whose further columns name another road is refused.

## Tests

`Overrides.AFileThatIsCutAnywhereInItsLastRowIsRefusedOrHasThatRow` cuts 54 rows in six layouts at every byte. `AFileNeedsNoLastLineEndIfItsLastRowIsSurelyWhole` has the files that must pass. `JoinedFiles.*` and `AFileThatIsCutWithinItsLastCellSetsNoWrongSpeed` were expected failures.
`SpeedFile.NoRowIsLostAfterOneThatHasAllItsFilesColumns` tries 208 usual joints, and `overrides_test.py` the command.
