kestrel_module(net kestrel_base protobuf::libprotobuf Boost::headers OpenSSL::SSL PkgConfig::simdjson)
