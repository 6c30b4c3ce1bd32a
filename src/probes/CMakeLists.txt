kestrel_module(probes kestrel_check kestrel_traffic PkgConfig::simdjson)
