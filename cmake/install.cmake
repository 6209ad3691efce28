# What the Debian package holds, and the Python package for the wheel.
include(CMakePackageConfigHelpers)

# The library for users' programs. A program that links it takes only the client's part.
add_library(wick_library STATIC EXCLUDE_FROM_ALL)
set_property(TARGET wick_library PROPERTY OUTPUT_NAME wick)
foreach(layer logging platform capability kernel protocol client)
  target_sources(wick_library PRIVATE $<TARGET_OBJECTS:wick_${layer}>)
endforeach()
add_dependencies(wick_library wick_client)

add_custom_command(
  OUTPUT wick.1.gz
  COMMAND ${Python3_EXECUTABLE} ${CMAKE_SOURCE_DIR}/packaging/manual.py $<TARGET_FILE:wick> wick.1.gz
  DEPENDS wick wick-tools packaging/manual.py packaging/wick.1.in)
add_custom_target(installable ALL DEPENDS wick wick-desk wick-tools wick-web wick_python wick_library wick.1.gz)

install(TARGETS wick wick-tools wick-web protoc-gen-wick DESTINATION bin)
install(TARGETS wick_library DESTINATION lib)
install(TARGETS wick-desk DESTINATION lib/wick)
install(DIRECTORY include/wick src/protocol/wick ${WICK_GENERATED}/wick DESTINATION include
        FILES_MATCHING PATTERN *.h PATTERN *.proto)
install(DIRECTORY ${WICK_GENERATED}/protocol DESTINATION include/wick/generated FILES_MATCHING PATTERN *.pb.h)
write_basic_package_version_file(WickConfigVersion.cmake COMPATIBILITY SameMinorVersion)
# Only the full protobuf has the messages of google/protobuf/, which users' services may import.
set(library_needs protobuf::libprotobuf-lite protobuf::libprotobuf
    sodium crypto xxhash boost_context Threads::Threads)
set(suggested python3 libprotobuf-dev protobuf-compiler libsodium-dev libssl-dev libxxhash-dev libboost-context-dev)
if(WICK_IPSEC_MB)
  list(APPEND library_needs -l:libIPSec_MB.a)
  list(APPEND suggested libipsec-mb-dev)
endif()
configure_file(packaging/WickConfig.cmake.in WickConfig.cmake @ONLY)
install(FILES ${CMAKE_BINARY_DIR}/WickConfig.cmake ${CMAKE_BINARY_DIR}/WickConfigVersion.cmake cmake/stubs.cmake
        DESTINATION lib/cmake/Wick)
install(DIRECTORY ${CMAKE_BINARY_DIR}/python/wick DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE
        PATTERN *.so EXCLUDE)
install(TARGETS wick_python DESTINATION lib/python3/dist-packages/wick)

install(FILES packaging/wick.service packaging/wick-join.service packaging/wick-desk@.service
        DESTINATION lib/systemd/system)
install(FILES packaging/wick-mount@.service DESTINATION lib/systemd/user)
install(PROGRAMS packaging/wick-sleep DESTINATION lib/systemd/system-sleep)
install(FILES packaging/60-wick.conf DESTINATION lib/sysctl.d)
install(FILES packaging/completion.bash DESTINATION share/bash-completion/completions RENAME wick)
install(FILES ${CMAKE_BINARY_DIR}/wick.1.gz DESTINATION share/man/man1)
install(FILES packaging/copyright CHANGELOG.md README.md DESTINATION share/doc/wick)
# They lie as they do here, since they link to each other.
install(DIRECTORY docs examples journal DESTINATION share/doc/wick USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(FILES bench/README.md DESTINATION share/doc/wick/bench)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Wick maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "makes a pool of Linux machines feel like one computer")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "One name space of files, and a queue that runs unmodified commands on the pool.\nThis package has the command, the nodes, and the C++ and Python clients.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3, passwd")
list(JOIN suggested ", " CPACK_DEBIAN_PACKAGE_SUGGESTS)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_SOURCE_DIR}/packaging/postinst ${CMAKE_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
