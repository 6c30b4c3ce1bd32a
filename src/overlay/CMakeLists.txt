kestrel_module(overlay kestrel_map TBB::tbb PkgConfig::hwy)
