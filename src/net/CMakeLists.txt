kestrel_module(net kestrel_base protobuf::libprotobuf Boost::headers OpenSSL::SSL PkgConfig::simdjson
               PkgConfig::nghttp2 ZLIB::ZLIB)
# In a coroutine, this pass of g++ 12 can pack two values into a vector before they are loaded. journal/build-time.md
# has the case. The searches use no coroutines, and keep it.
target_compile_options(kestrel_net PUBLIC $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
