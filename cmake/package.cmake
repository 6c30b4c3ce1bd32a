# What `scripts/package` ships. The program and every library but the C library lie together in lib/kestrel, so
# the tree can be moved anywhere and clashes with nothing on the system.
set(home lib/kestrel)

# Unlike RUNPATH, RPATH also serves the libraries' own libraries.
set_target_properties(kestrel PROPERTIES INSTALL_RPATH "$ORIGIN")
target_link_options(kestrel PRIVATE LINKER:--disable-new-dtags)

install(TARGETS kestrel RUNTIME DESTINATION ${home})
install(FILES ${PROJECT_BINARY_DIR}/maplibre/maplibre-gl-license.txt DESTINATION share/doc/kestrel/licenses
        RENAME maplibre-gl OPTIONAL)
install(FILES src/import/world/README.md DESTINATION share/doc/kestrel/licenses RENAME world)
install(DIRECTORY proto/kestrel DESTINATION share/kestrel/proto)
install(DIRECTORY deploy/prometheus deploy/grafana deploy/haproxy deploy/nginx deploy/grpc deploy/helm deploy/compose
        DESTINATION share/kestrel/deploy)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(FILES clients/python/pyproject.toml DESTINATION share/kestrel/clients/python)
install(DIRECTORY clients/python/kestrel_client DESTINATION share/kestrel/clients/python PATTERN __pycache__ EXCLUDE)
install(DIRECTORY examples DESTINATION share/kestrel PATTERN __pycache__ EXCLUDE)
install(DIRECTORY clients/go clients/java DESTINATION share/kestrel/clients)
install(DIRECTORY docs DESTINATION share/doc/kestrel)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/kestrel)
install(SCRIPT cmake/relink_docs.cmake)
install(CODE "set(program $<TARGET_FILE:kestrel>)\nset(home ${home})")
install(SCRIPT cmake/bundle_libraries.cmake)

set(CPACK_GENERATOR TGZ DEB)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Exact travel times under live traffic")
set(CPACK_PACKAGE_DESCRIPTION "A cluster that takes GPS probes and answers matrix and route calls over HTTP.")
set(CPACK_PACKAGE_CONTACT "The Kestrel authors")
set(CPACK_PACKAGE_FILE_NAME kestrel-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
# The program and the bundled libraries need the C library that they were built against.
execute_process(COMMAND getconf GNU_LIBC_VERSION OUTPUT_VARIABLE libc OUTPUT_STRIP_TRAILING_WHITESPACE)
string(REPLACE "glibc " "" libc_version "${libc}")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= ${libc_version}), tzdata")
include(CPack)
