find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Boost REQUIRED COMPONENTS context)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
# RocksDB's own flags would lower the language standard.
set_property(TARGET PkgConfig::rocksdb PROPERTY INTERFACE_COMPILE_OPTIONS "")

# Gives a target with the property WICK_STATIC the archives named, and any other the shared library.
function(wick_link_either target shared)
  list(TRANSFORM ARGN REPLACE "(.+)" "-l:lib\\1.a" OUTPUT_VARIABLE archives)
  set(static "$<BOOL:$<TARGET_PROPERTY:WICK_STATIC>>")
  if(NOT TARGET ${target})
    add_library(${target} INTERFACE IMPORTED)
  endif()
  set_property(TARGET ${target} PROPERTY INTERFACE_LINK_LIBRARIES "$<${static}:${archives}>"
                                         "$<$<NOT:${static}>:-l${shared}>")
endfunction()

# RocksDB's constructors take a third of a short command's time. In this copy of its archive they have a section of
# their own, and rocks_store.cc runs them before the first store is opened. See journal/command-start.md.
find_library(WICK_ROCKSDB_ARCHIVE librocksdb.a REQUIRED)
set(late_rocksdb ${CMAKE_BINARY_DIR}/librocksdb_late.a)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${WICK_ROCKSDB_ARCHIVE})
execute_process(COMMAND ${CMAKE_OBJCOPY} --rename-section .init_array=rocksdb_constructors,alloc,load,data,contents
                        ${WICK_ROCKSDB_ARCHIVE} ${late_rocksdb}.new COMMAND_ERROR_IS_FATAL ANY)
file(COPY_FILE ${late_rocksdb}.new ${late_rocksdb} ONLY_IF_DIFFERENT)
file(REMOVE ${late_rocksdb}.new)
set_property(TARGET PkgConfig::rocksdb PROPERTY INTERFACE_LINK_OPTIONS -L${CMAKE_BINARY_DIR})

wick_link_either(PkgConfig::sodium sodium sodium)
wick_link_either(PkgConfig::rocksdb rocksdb rocksdb_late snappy gflags lz4 zstd bz2 z)
wick_link_either(PkgConfig::xxhash xxhash xxhash)
wick_link_either(PkgConfig::fuse fuse3 fuse3)
wick_link_either(PkgConfig::seccomp seccomp seccomp)
wick_link_either(wick::context boost_context boost_context)
wick_link_either(wick::crypto crypto crypto)
wick_link_either(wick::protobuf protobuf-lite protobuf-lite)
wick_link_either(wick::archive archive archive)

# Debian has no archives of spdlog and fmt, but their headers hold all of their code.
add_library(wick_logging STATIC cmake/logging.cc)
target_compile_definitions(wick_logging PUBLIC $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
