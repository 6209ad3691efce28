# Each folder of tests/ with C++ in it becomes one GoogleTest program, FOLDER_test.
enable_testing()
find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# These run in virtual time and have no deadlines, so they give way to the tests that do.
set(simulated cache cluster directory file replica run)

function(wick_test folder)
  file(GLOB sources CONFIGURE_DEPENDS tests/${folder}/*.cc)
  if(NOT sources)
    return()
  endif()
  file(GLOB protos CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}/tests tests/${folder}/*.proto)
  wick_generate(generated ${CMAKE_SOURCE_DIR}/tests ${protos})
  add_executable(${folder}_test ${sources} ${generated})
  target_include_directories(${folder}_test PRIVATE tests)
  target_link_libraries(${folder}_test ${ARGN} GTest::gmock_main rapidcheck)
  if(folder IN_LIST simulated)
    set_property(TARGET ${folder}_test PROPERTY CROSSCOMPILING_EMULATOR chrt --idle 0)
  endif()
  # The limit only ends a hang. Under the sanitizers, the soak tests compute for 700 s on an idle core.
  gtest_discover_tests(${folder}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 2400 COST 70)
endfunction()

wick_layer(test_support tests/support wick_admin GTest::gtest)
target_include_directories(wick_test_support PUBLIC tests)

wick_test(platform wick_platform)
wick_test(capability wick_capability)
wick_test(kernel wick_shards)
wick_test(protocol wick_protocol)
wick_test(replica wick_replica)
wick_test(watch wick_watch)
foreach(folder locate directory file process run cache mount node)
  wick_test(${folder} wick_test_support)
endforeach()
wick_test(cluster wick_test_support wick_tools)
if(NOT WICK_SANITIZE)
  # Only `malloc` is to come from jemalloc, since the tests have an `operator new` of their own.
  target_link_libraries(cluster_test stdc++ -l:libjemalloc.a)
endif()

set(python ${Python3_EXECUTABLE})
if(WICK_SANITIZE)
  set(python ${CMAKE_BINARY_DIR}/sanitized-python)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libasan.so OUTPUT_VARIABLE asan
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
  # Python leaks by design. The sanitizer must find libstdc++ at start in order to follow exceptions.
  file(WRITE ${python} "#!/bin/sh\nLD_PRELOAD='${asan} libstdc++.so.6' ASAN_OPTIONS=detect_leaks=0 "
                       "exec '${Python3_EXECUTABLE}' \"$@\"\n")
  file(CHMOD ${python} PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE)
endif()

add_executable(witness tests/kernel/witness/main.cc)
target_link_libraries(witness wick_kernel)
add_executable(follower tests/locate/follower/main.cc)
target_link_libraries(follower wick_admin)

add_executable(twin_file tests/system/twin_file/main.cc)
target_link_libraries(twin_file wick_client)
add_executable(failing_disk tests/system/failing_disk/main.cc)
target_link_libraries(failing_disk PkgConfig::fuse)
add_executable(next_release $<TARGET_OBJECTS:wick> tests/system/next_release/built_versions.cc)
wick_link_program(next_release wick_cli)
set_target_properties(next_release PROPERTIES OUTPUT_NAME wick RUNTIME_OUTPUT_DIRECTORY next)

include(cmake/fuzz.cmake)

# Each tests/system/test_NAME.py drives real processes, and is the test system.NAME.
file(GLOB system_tests CONFIGURE_DEPENDS tests/system/test_*.py)
foreach(file ${system_tests})
  get_filename_component(module ${file} NAME_WE)
  string(REPLACE "test_" "system." name ${module})
  add_test(NAME ${name} COMMAND ${python} -m unittest -v ${module} WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/tests/system)
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 COST 100 LABELS system
                                          ENVIRONMENT WICK_BUILD=${CMAKE_BINARY_DIR})
endforeach()
set_tests_properties(system.promises PROPERTIES TIMEOUT 1200) # It applies 33 faults in turn.
if(WICK_SANITIZE)
  set_tests_properties(system.random_recoveries PROPERTIES TIMEOUT 1800) # The sanitizers slow its restarts sevenfold.
endif()
include(cmake/test_costs.cmake)

file(GLOB demo_project examples/demo/project/*.cc)
add_library(demo_project OBJECT ${demo_project})
