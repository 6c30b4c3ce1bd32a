kestrel_module(generate kestrel_import TBB::tbb Boost::headers ZLIB::ZLIB)
