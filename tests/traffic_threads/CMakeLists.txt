# Apart from the other tests of traffic, so that scripts/sanitize has little to build.
kestrel_test(traffic_threads kestrel_traffic kestrel_test_support)
