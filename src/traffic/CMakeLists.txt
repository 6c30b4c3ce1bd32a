kestrel_module(traffic kestrel_match kestrel_history TBB::tbb Boost::headers)
target_compile_options(kestrel_traffic PRIVATE -fno-math-errno -fno-trapping-math -O3)
