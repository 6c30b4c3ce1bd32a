kestrel_module(net kestrel_base protobuf::libprotobuf Boost::headers OpenSSL::SSL PkgConfig::simdjson
               PkgConfig::nghttp2 ZLIB::ZLIB)
