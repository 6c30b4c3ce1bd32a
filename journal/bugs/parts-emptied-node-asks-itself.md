# A node that restarts at once with no map can wait 10 s for it

Status: open. Found by a tester (a model) while testing 0.11.0.

**Seen.** A query node was killed, lost its folder of maps, and was started again at once, with no file at `--map`. Beside one ingest node, it took 10 s and not 1 s to serve in 6 of 15 starts.
Calls that reached its port waited that long. Their answers were right.

**Likely cause.** The view still lists the node among the map's holders, so `fetch_map` may pick the node's own URL. That port is open but not yet served, so the call takes all of `kChunkTimeout`.
Its own URL is one of three sources there, which fits the rate. More nodes make it rarer.

**A fix** would leave the node's own URL out of the sources in `MapFolder::fetch_first`.
