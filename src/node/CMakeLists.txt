kestrel_module(node kestrel_api kestrel_ingest)
