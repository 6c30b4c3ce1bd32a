kestrel_module(probes kestrel_check kestrel_ingest PkgConfig::simdjson)
