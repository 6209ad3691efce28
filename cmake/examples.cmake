wick_generate(licence_stubs ${CMAKE_SOURCE_DIR}/examples/licences licences.proto)
add_executable(licences examples/licences/licences.cc ${licence_stubs})
target_link_libraries(licences wick_client)
