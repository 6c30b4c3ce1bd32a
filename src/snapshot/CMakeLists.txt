kestrel_module(snapshot kestrel_closures kestrel_traffic kestrel_cluster kestrel_store kestrel_proto PkgConfig::zstd TBB::tbb)
