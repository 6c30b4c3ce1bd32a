kestrel_module(speeds kestrel_ingest)
