# The C++ client as a CMake package: `cmake --install BUILD --component client --prefix DIR`.
set(only_when_asked COMPONENT client EXCLUDE_FROM_ALL)
install(TARGETS kestrel_client kestrel_cluster kestrel_net kestrel_map kestrel_proto kestrel_base
        ARCHIVE DESTINATION lib/kestrel-client ${only_when_asked})
foreach(header client/client.h client/fleet.h client/journey.h base/clock.h base/error.h base/ids.h)
  cmake_path(GET header PARENT_PATH folder)
  install(FILES src/${header} DESTINATION include/kestrel-client/${folder} ${only_when_asked})
endforeach()
install(FILES ${PROJECT_BINARY_DIR}/generated/kestrel/v1/kestrel.pb.h DESTINATION include/kestrel-client/kestrel/v1
        ${only_when_asked})
install(FILES cmake/KestrelConfig.cmake DESTINATION lib/cmake/Kestrel ${only_when_asked})
