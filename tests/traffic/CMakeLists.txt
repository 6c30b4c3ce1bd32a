kestrel_test(traffic kestrel_generate kestrel_import kestrel_ingest kestrel_test_support)
add_test(NAME traffic.kept_members COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/kept_members_test.py)
