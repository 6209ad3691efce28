# The fuzz targets: fuzz_test replays their corpus, and tests/fuzz/run.py builds `fuzzer` with clang.
file(GLOB_RECURSE services CONFIGURE_DEPENDS src/*.proto)
list(FILTER services EXCLUDE REGEX "/protocol/wick/")
add_custom_command(
  OUTPUT schema.pb
  COMMAND protobuf::protoc -I${CMAKE_SOURCE_DIR}/src -I${WICK_PROTO_PATH} --include_imports -oschema.pb ${services}
  DEPENDS ${services})

file(GLOB sources CONFIGURE_DEPENDS tests/fuzz/*.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
wick_generate(generated ${CMAKE_SOURCE_DIR}/tests fuzz/schema.proto)
add_library(wick_fuzz STATIC ${sources} ${generated} schema.pb)
target_compile_definitions(wick_fuzz PRIVATE WICK_SCHEMA="${CMAKE_BINARY_DIR}/schema.pb")
target_link_libraries(wick_fuzz PUBLIC wick_tools wick_test_support)
# `Kernel::open`, for tests/fuzz/lying_kernel.cc.
set(kernel_open _ZN4wick6Kernel4openERNS_4LoopENS_7AddressERKNS_12KernelLimitsE)
set_source_files_properties(tests/fuzz/lying_kernel.cc PROPERTIES COMPILE_DEFINITIONS WICK_KERNEL_OPEN="${kernel_open}")
target_link_options(wick_fuzz INTERFACE -Wl,--wrap=${kernel_open})

add_executable(fuzz_test tests/fuzz/corpus_test.cc)
target_compile_definitions(fuzz_test PRIVATE WICK_CORPUS="${CMAKE_SOURCE_DIR}/tests/fuzz/corpus")
target_link_libraries(fuzz_test wick_fuzz GTest::gmock_main)
gtest_discover_tests(fuzz_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600)

add_executable(fuzzer EXCLUDE_FROM_ALL tests/fuzz/libfuzzer/entry.cc)
target_link_libraries(fuzzer wick_fuzz -fsanitize=fuzzer)

# Only g++ defines this itself.
if(WICK_FUZZ)
  set_source_files_properties(src/platform/fiber.cc PROPERTIES COMPILE_DEFINITIONS __SANITIZE_ADDRESS__)
endif()
