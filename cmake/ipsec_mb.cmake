# Intel's IPsec library, if it is the release that src/platform/ipsec_mb.h knows, has the fastest AES-GCM and SHA-256.
# Only its vector routines are linked, since its usual entry point would add 16 MB to every program.
include(CheckCXXSourceCompiles)
set(CMAKE_REQUIRED_LIBRARIES -l:libIPSec_MB.a)
check_cxx_source_compiles("
  #include <intel-ipsec-mb.h>
  static_assert(IMB_VERSION_NUM == IMB_VERSION(1, 3, 0));
  extern \"C\" void aes_gcm_precomp_256_vaes_avx512(gcm_key_data*);
  int main() { aes_gcm_precomp_256_vaes_avx512(nullptr); }" WICK_IPSEC_MB)
unset(CMAKE_REQUIRED_LIBRARIES)
if(WICK_IPSEC_MB)
  foreach(layer wick_kernel wick_client)
    target_compile_definitions(${layer} PRIVATE WICK_IPSEC_MB)
    target_link_libraries(${layer} PRIVATE -l:libIPSec_MB.a -Wl,--exclude-libs=libIPSec_MB.a)
  endforeach()
endif()
