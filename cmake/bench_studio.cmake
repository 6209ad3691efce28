add_executable(bench_simulated bench/studio/simulated.cc)
target_link_libraries(bench_simulated wick_test_support)

add_executable(bench_outages bench/studio/outages.cc)
target_link_libraries(bench_outages wick_test_support)

add_executable(bench_days bench/studio/days.cc)
target_link_libraries(bench_days wick_test_support)
