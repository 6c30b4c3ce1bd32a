kestrel_module(node kestrel_api kestrel_web kestrel_ingest PkgConfig::prometheus tomlplusplus::tomlplusplus)
