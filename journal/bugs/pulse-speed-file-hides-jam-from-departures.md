# A new speed file hides a jam from departures

Status: fixed. Found by a tester (a model).

**Seen.** On a map with forecasts, a speed file was loaded for a road with a standstill. Departures fell from 350 s to 80 s, unmarked, for 15 to 50 s.

**Cause.** A seal lists jams only under the speed files that it was made with. Slots laid the new file over the forecast's older seal, which listed no jam there.

**Fix.** A seal now names those files, and a forecast ends as soon as the region's seal has others. `Forecasts.NoneOutlastsARestartAStepOfTheCalendarOrItsSpeedFiles` shows it.
Listing every jam in every seal was weighed. But a file can be so fast that any road with two cars counts as jammed under it, so each seal would need a byte for every segment.

**Cost.** A region gets a new forecast with no notice whenever its speed files change. Its slots were made again then anyway, unless the file starts after them.
