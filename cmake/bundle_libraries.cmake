# Runs at install time: copies the libraries of `program` into `home` with their licences, and links it into bin.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${program} RESOLVED_DEPENDENCIES_VAR libraries
     PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|resolv)\\.so")
file(INSTALL ${libraries} DESTINATION ${CMAKE_INSTALL_PREFIX}/${home} FOLLOW_SYMLINK_CHAIN)

foreach(library IN LISTS libraries)
  cmake_path(GET library FILENAME name)
  execute_process(COMMAND dpkg-query --search *-linux-gnu/${name} OUTPUT_VARIABLE owner COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  file(INSTALL /usr/share/doc/${package}/copyright DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/kestrel/licenses
       RENAME ${package})
endforeach()

# It is part of the program.
file(INSTALL /usr/share/doc/libprotobuf-dev/copyright DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/kestrel/licenses
     RENAME libprotobuf)

set(bin $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/bin)
file(MAKE_DIRECTORY ${bin})
file(CREATE_LINK ../${home}/kestrel ${bin}/kestrel SYMBOLIC)
