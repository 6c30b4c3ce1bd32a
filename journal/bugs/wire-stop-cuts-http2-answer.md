# A stopping node cut off HTTP/2 answers

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A stop counted an answer as finished once the kernel had it. The caller's next window update then reached a closed socket,
and the reset dropped the rest.

A stop now waits until the kernel has delivered each answer, and until an HTTP/2 caller that had answers under way has closed
its side. A closing connection also lingers for as long as a slow link makes progress, and not for 5 s. The limit of 30 s holds,
and idle connections cause no wait.

Cost: a busy HTTP/2 caller that ignores both the GOAWAY and the end of the stream delays a stop by 5 to 10 s.

Test: `Http2.AStopWaitsUntilTheCallerHasTakenTheEndOfItsAnswer`.
