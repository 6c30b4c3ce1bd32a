kestrel_module(ingest kestrel_snapshot kestrel_traffic kestrel_overlay kestrel_client PkgConfig::sodium TBB::tbb Boost::headers)

# An owner's whole state is raw memory. It is named by the tracker's sources, and by all that `traffic` includes.
set(patterns ingest/owner base history map match traffic)
list(TRANSFORM patterns REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/\\0/*")
file(GLOB_RECURSE state_sources CONFIGURE_DEPENDS ${patterns})
set(own_release ${PROJECT_BINARY_DIR}/generated/ingest/own_release.cc)
add_custom_command(
  OUTPUT ${own_release}
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} "-DSOURCES=${state_sources}" -DOUT=${own_release}
          -DPLATFORM=${CMAKE_SYSTEM_PROCESSOR}-${CMAKE_CXX_COMPILER_ID} -P ${PROJECT_SOURCE_DIR}/cmake/name_state.cmake
  DEPENDS ${state_sources} ${PROJECT_SOURCE_DIR}/cmake/name_state.cmake
  VERBATIM)
kestrel_add_generated(kestrel_ingest ${own_release})
