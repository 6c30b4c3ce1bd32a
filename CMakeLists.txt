cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.11.1 LANGUAGES CXX C)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
enable_testing()

add_subdirectory(proto)
file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt src/tools/*/CMakeLists.txt tests/*/CMakeLists.txt
     bench/CMakeLists.txt experiments/CMakeLists.txt)
foreach(list_file IN LISTS folders)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/client_package.cmake)
include(cmake/package.cmake)
