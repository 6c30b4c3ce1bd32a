kestrel_module(ingest kestrel_snapshot kestrel_traffic kestrel_overlay kestrel_client PkgConfig::sodium TBB::tbb Boost::headers)
