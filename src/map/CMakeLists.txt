kestrel_module(map kestrel_base TBB::tbb Boost::headers PkgConfig::hwy)
