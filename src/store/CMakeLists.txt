kestrel_module(store kestrel_net PkgConfig::rocksdb)
