kestrel_module(ingest kestrel_snapshot kestrel_traffic kestrel_overlay kestrel_client PkgConfig::sodium TBB::tbb Boost::headers)
set_source_files_properties(owner/checkpoint_format.cc PROPERTIES COMPILE_DEFINITIONS KESTREL_VERSION="${PROJECT_VERSION}")
