kestrel_module(sim kestrel_map kestrel_net kestrel_client TBB::tbb)
