kestrel_test(identity kestrel_generate kestrel_ingest kestrel_test_support)
target_sources(identity_test PRIVATE ../import/drawn_osm.cc)
