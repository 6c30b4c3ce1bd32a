kestrel_module(match NUMERIC kestrel_map TBB::tbb)
