# Unread refusals filled a node's memory

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Responses on admin and node paths counted against no limit, whoever had asked. So a caller with no token could leave 9 MB
of 401s unread on each connection.

A ticket now has the class that the caller was *granted*, and every budget goes by that. Connections that have shown no
token share 16 MiB on each thread (`net/asio/strangers.h`), apart from the clients' budget. An error quotes at most 200
bytes of a request.

Tests: `Strangers.UnreadRefusalsAreBoundedWhateverThePath` and `Clients.UnreadRefusalsOfAnotherClassCountAsAClients`.
