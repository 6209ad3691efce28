# Tells ctest what the long tests cost, so that a first run starts them first and shares out the cores well.
set(table ${CMAKE_SOURCE_DIR}/tests/costs.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${table})
file(STRINGS ${table} rows REGEX "^[^#]")

# GoogleTest's names are known only when ctest runs. It ignores those that have gone.
set(at_run_time "")
foreach(row ${rows})
  separate_arguments(row)
  list(POP_FRONT row name seconds cores)
  if(TEST ${name})
    set_tests_properties(${name} PROPERTIES COST ${seconds} PROCESSORS ${cores})
  else()
    string(APPEND at_run_time "set_tests_properties(${name} PROPERTIES COST ${seconds} PROCESSORS ${cores})\n")
  endif()
endforeach()
file(WRITE ${CMAKE_BINARY_DIR}/costs.cmake "${at_run_time}")
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_BINARY_DIR}/costs.cmake)
