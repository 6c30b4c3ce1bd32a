kestrel_module(prepare kestrel_map TBB::tbb)
