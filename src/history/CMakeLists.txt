kestrel_module(history kestrel_map TBB::tbb)
