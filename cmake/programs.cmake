file(GLOB_RECURSE layered CONFIGURE_DEPENDS include/*.h src/*.h src/*.cc src/*.proto tools/*.h tools/*.cc python/*.h python/*.cc)
add_custom_command(
  OUTPUT layers.checked
  COMMAND python3 ${CMAKE_SOURCE_DIR}/cmake/check_layers.py
  COMMAND ${CMAKE_COMMAND} -E touch layers.checked
  DEPENDS cmake/check_layers.py ${layered}
  COMMENT "Checking the layers")

function(wick_link_program program layer)
  target_link_libraries(${program} ${layer})
  # Loading shared libraries would take longer than all else that a short command does.
  if(NOT WICK_SANITIZE AND NOT WICK_RACES)
    set_property(TARGET ${program} PROPERTY WICK_STATIC ON)
    target_link_options(${program} PRIVATE -static-libstdc++ -static-libgcc -no-pie -Wl,--as-needed)
    # Each file's constructors would otherwise lie among its other code, and cost a page fault.
    target_link_options(${program} PRIVATE -Wl,-z,keep-text-section-prefix)
    # The C library's allocator takes over a third of a busy server's loop.
    target_link_libraries(${program} -l:libjemalloc.a)
  endif()
endfunction()

add_executable(wick src/cli/main.cc layers.checked)
wick_link_program(wick wick_cli)
add_executable(wick-tools tools/main.cc)
wick_link_program(wick-tools wick_tools)
