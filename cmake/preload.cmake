# Linked against an empty library of that name, the others ask for no symbol version, and so work with any glibc.
add_library(any_libc SHARED src/preload/any_libc.cc)
set_target_properties(any_libc PROPERTIES
  COMPILE_OPTIONS ""
  NO_SONAME ON
  LINK_OPTIONS "-nostdlib;-Wl,-soname,libc.so.6")

# The library is loaded into users' programs, so it has no sanitizer and needs nothing but the C library.
foreach(library wick-preload wick-desk)
  add_library(${library} SHARED src/preload/library.cc)
  target_include_directories(${library} PRIVATE src)
  set_target_properties(${library} PROPERTIES
    PREFIX ""
    COMPILE_OPTIONS "-O2;-Wall;-Wextra;-Werror;-Wno-missing-field-initializers;-fno-exceptions;-fno-delete-null-pointer-checks"
    SKIP_BUILD_RPATH ON
    LINK_OPTIONS "-s;-nostdlib;-Wl,--no-as-needed,-z,noseparate-code")  # Each segment costs every process a mapping.
  add_dependencies(${library} any_libc)
  target_link_libraries(${library} PRIVATE $<TARGET_FILE:any_libc>)
endforeach()
target_compile_definitions(wick-desk PRIVATE WICK_ON_DESK)

add_library(wick_preload STATIC src/preload/image.cc)
target_link_libraries(wick_preload PUBLIC wick_headers)
set_source_files_properties(src/preload/image.cc PROPERTIES
  OBJECT_DEPENDS ${CMAKE_BINARY_DIR}/wick-preload.so
  COMPILE_DEFINITIONS WICK_PRELOAD_FILE="${CMAKE_BINARY_DIR}/wick-preload.so")
