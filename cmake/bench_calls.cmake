# The call benchmarks. The rivals need libgrpc++-dev, protobuf-compiler-grpc, libcapnp-dev and capnproto.
option(WICK_RIVALS "Add gRPC and Cap'n Proto to the call benchmarks" OFF)

file(GLOB sources CONFIGURE_DEPENDS bench/calls/*.cc)
add_executable(bench_calls ${sources})
target_include_directories(bench_calls PRIVATE bench)
target_link_libraries(bench_calls wick_shards)

if(WICK_RIVALS)
  pkg_check_modules(rivals REQUIRED IMPORTED_TARGET grpc++ protobuf capnp-rpc)
  set_property(TARGET PkgConfig::rivals PROPERTY INTERFACE_COMPILE_OPTIONS "")
  find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
  set(from ${CMAKE_SOURCE_DIR}/bench/calls/rivals)
  set(to ${CMAKE_BINARY_DIR}/generated/rivals)
  set(stubs ${to}/echo.pb.cc ${to}/echo.grpc.pb.cc ${to}/echo.capnp.c++)
  file(MAKE_DIRECTORY ${to})
  add_custom_command(
    OUTPUT ${stubs}
    COMMAND protobuf::protoc -I${from} --cpp_out=${to} --grpc_out=${to} --plugin=protoc-gen-grpc=${GRPC_PLUGIN}
            echo.proto
    COMMAND capnp compile --src-prefix=${from} -oc++:${to} ${from}/echo.capnp
    DEPENDS ${from}/echo.proto ${from}/echo.capnp)
  set(ends ${from}/grpc_ends.cc ${from}/capnp_ends.cc)
  # Their headers hold inline checks and draw warnings that are not ours to mend.
  set_source_files_properties(${stubs} ${ends} PROPERTIES COMPILE_OPTIONS "-w;-DNDEBUG")
  target_sources(bench_calls PRIVATE ${stubs} ${ends})
  target_include_directories(bench_calls SYSTEM PRIVATE ${to})
  target_compile_definitions(bench_calls PRIVATE WICK_RIVALS)
  target_link_libraries(bench_calls PkgConfig::rivals)
endif()
