kestrel_test(map kestrel_test_support PkgConfig::hwy)
