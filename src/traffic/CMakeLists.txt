kestrel_module(traffic NUMERIC kestrel_match kestrel_history TBB::tbb Boost::headers)
