kestrel_module(generate kestrel_base TBB::tbb Boost::headers ZLIB::ZLIB)
