kestrel_module(traffic kestrel_map TBB::tbb)
