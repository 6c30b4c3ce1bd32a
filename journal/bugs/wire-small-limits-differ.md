# Small differences from the manual

Status: fixed. Found by a tester (a model) while testing 0.5.0.

| Difference | Now | Test |
|---|---|---|
| The 120 s for a request ran from the last response | They run from its first byte | `HttpLimits.TheTimeForARequestRunsFromItsFirstByte` |
| HTTP/2 ignored `content-length` | Too large a body is refused unread | `Http2.ABodyThatIsAnnouncedAsTooLargeIsRefusedUnread` |
| `scale_factor=1e308` put `inf` into a table | It gets `InvalidOptions`, as does a tiny `fallback_speed` | `test_a_table_too_large_for_json_is_refused` |
| An unread HTTP/2 response was given up to 240 s | Its stall counts from when it last moved | None of its own, since only a clock would show it |
| An empty line before an HTTP/1.1 request got 400 | It is ignored | `HttpTest.IgnoresEmptyLinesBetweenRequests` |
| Behind HAProxy, Python reported a body over 16 MiB as `deadline_exceeded` | It is refused unsent | `test_a_request_over_the_nodes_limit_is_refused_unsent` |

One HTTP/2 field of over 64 KiB still ends the connection, because nghttp2 cannot decode past it.
