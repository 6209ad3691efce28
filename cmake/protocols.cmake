# The stub generator, a plugin for protoc.
set(WICK_GENERATED ${CMAKE_BINARY_DIR}/generated)
set(WICK_PROTO_PATH ${CMAKE_SOURCE_DIR}/src/protocol)
file(MAKE_DIRECTORY ${WICK_GENERATED} ${CMAKE_BINARY_DIR}/generator)

add_custom_command(
  OUTPUT generator/wick/options.pb.cc generator/wick/options.pb.h
  COMMAND protobuf::protoc -I${WICK_PROTO_PATH} --cpp_out=generator wick/options.proto
  DEPENDS src/protocol/wick/options.proto)
add_executable(protoc-gen-wick src/protocol/generator/main.cc ${CMAKE_BINARY_DIR}/generator/wick/options.pb.cc)
target_include_directories(protoc-gen-wick SYSTEM PRIVATE ${CMAKE_BINARY_DIR}/generator)
target_include_directories(protoc-gen-wick PRIVATE src)
target_link_libraries(protoc-gen-wick protobuf::libprotoc protobuf::libprotobuf fmt::fmt)

include(cmake/stubs.cmake)
