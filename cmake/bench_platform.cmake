add_executable(bench_platform bench/platform/main.cc)
target_link_libraries(bench_platform wick_platform)
add_executable(bench_index bench/files/index.cc)
target_link_libraries(bench_index wick_storage)
