# The library is loaded into users' programs, so it has no sanitizer and needs nothing but the C library.
add_library(wick-preload SHARED src/preload/library.cc)
target_include_directories(wick-preload PRIVATE src)
set_target_properties(wick-preload PROPERTIES
  PREFIX ""
  COMPILE_OPTIONS "-O2;-Wall;-Wextra;-Werror;-Wno-missing-field-initializers;-fno-exceptions;-fno-delete-null-pointer-checks"
  SKIP_BUILD_RPATH ON
  LINK_OPTIONS "-s;-nostdlib;-Wl,--no-as-needed,-z,noseparate-code")  # Each segment costs every process a mapping.

# Linked against an empty library of that name, it asks for no symbol version, and so works with any glibc.
add_library(any_libc SHARED src/preload/any_libc.cc)
set_target_properties(any_libc PROPERTIES
  COMPILE_OPTIONS ""
  NO_SONAME ON
  LINK_OPTIONS "-nostdlib;-Wl,-soname,libc.so.6")
add_dependencies(wick-preload any_libc)
target_link_libraries(wick-preload PRIVATE $<TARGET_FILE:any_libc>)

add_library(wick_preload STATIC src/preload/image.cc)
target_link_libraries(wick_preload PUBLIC wick_headers)
set_source_files_properties(src/preload/image.cc PROPERTIES
  OBJECT_DEPENDS ${CMAKE_BINARY_DIR}/wick-preload.so
  COMPILE_DEFINITIONS WICK_PRELOAD_FILE="${CMAKE_BINARY_DIR}/wick-preload.so")
