# A folder's files use much the same templates, so compiling several as one unit saves instantiating those in each.
# Names that are local to a file must therefore differ within its folder. journal/build-time.md has the measurements.
# CMake's own unity builds name their files by absolute paths, which keeps ccache from serving another checkout.

option(KESTREL_GROUPED "Compile several files of a folder as one unit" ON)
set(KESTREL_FILES_IN_UNIT 8 CACHE STRING "The most files that are compiled as one unit")

# Replaces the .cc files in the list `list_name` with units that include them.
function(kestrel_group_sources list_name)
  if(NOT KESTREL_GROUPED)
    return()
  endif()
  set(units "")
  set(folders "")
  foreach(source IN LISTS ${list_name})
    # Some files stay alone. Highway includes its files again for each processor, a macro or a kernel header would
    # reach the next file, and a flattened hot path would swallow its neighbours' cold code.
    file(STRINGS ${source} stands_alone REGEX "^#define |<linux/sched|operator new|KESTREL_HOT_PATH|gnu::flatten")
    if(stands_alone)
      list(APPEND units ${source})
      continue()
    endif()
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR}/src ${source})
    cmake_path(GET path PARENT_PATH folder)
    string(MAKE_C_IDENTIFIER ${folder} folder)
    list(APPEND folders ${folder})
    list(APPEND lines_of_${folder} "#include \"${path}\"\n")
  endforeach()

  list(REMOVE_DUPLICATES folders)
  foreach(folder IN LISTS folders)
    list(LENGTH lines_of_${folder} count)
    math(EXPR unit_count "(${count} + ${KESTREL_FILES_IN_UNIT} - 1) / ${KESTREL_FILES_IN_UNIT}")
    math(EXPR size "(${count} + ${unit_count} - 1) / ${unit_count}")
    math(EXPR last "${count} - 1")
    foreach(first RANGE 0 ${last} ${size})
      list(SUBLIST lines_of_${folder} ${first} ${size} lines)
      list(JOIN lines "" text)
      set(unit ${PROJECT_BINARY_DIR}/units/${folder}_${first}.cc)
      file(CONFIGURE OUTPUT ${unit} CONTENT "${text}")
      list(APPEND units ${unit})
    endforeach()
  endforeach()
  set(${list_name} ${units} PARENT_SCOPE)
endfunction()
