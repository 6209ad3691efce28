add_executable(bench_simulated bench/studio/simulated.cc)
target_link_libraries(bench_simulated wick_test_support)

add_executable(bench_outages bench/studio/outages.cc)
target_link_libraries(bench_outages wick_test_support)

add_executable(bench_days bench/studio/days.cc)
target_link_libraries(bench_days wick_test_support)

# bench/table builds this itself on each machine. The target lets the compiler and the linter check it.
add_executable(bench_frame bench/table/frame.cc)
