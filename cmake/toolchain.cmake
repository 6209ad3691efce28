set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  ${CCACHE})
endif()

# g++ 12 reports overlaps and bounds inside std::string that cannot happen.
add_compile_options(-g1 -Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffunction-sections -fdata-sections
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-Wno-array-bounds>")
# The cold part of a function can be empty, and mold 1.10 then lets its unwinding table hide the next function's.
# Cancelling a thread there would abort the process. See journal/bugs/an-empty-cold-part.md.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-reorder-blocks-and-partition>)
add_link_options(-fuse-ld=mold -Wl,--gc-sections)

if(WICK_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
  # The sanitizers' tables hold five million pointers, and relocating them would double the cost of each start.
  string(APPEND CMAKE_EXE_LINKER_FLAGS " -no-pie")
elseif(WICK_RACES)
  add_compile_options(-O1 -fsanitize=thread -Wno-error)
  add_link_options(-fsanitize=thread)
  # Only g++ defines this itself.
  set_source_files_properties(src/platform/fiber.cc PROPERTIES COMPILE_DEFINITIONS __SANITIZE_THREAD__)
else()
  add_compile_options(-O2)
endif()

if(WICK_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link -Wno-error)
endif()
