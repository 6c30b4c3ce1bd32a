# No backup through a query node

Found by a tester, a model. With a map in parts, `backup` failed where only that node was reachable.

- **Cause:** The node has no whole file.
- **Fix:** It passes a tool's requests for chunks on to the ingest nodes. The first try sent no credentials.
- **Test:** None in the repository yet.
- **Cost:** The node relays the bytes.
