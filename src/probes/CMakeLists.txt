kestrel_module(probes kestrel_client kestrel_check kestrel_traffic PkgConfig::simdjson)
